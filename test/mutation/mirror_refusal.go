package main

func init() { mutations = append(mutations, mirrorRefusalMutations...) }

var mirrorRefusalMutations = []mutation{
	{
		"mirror refusal: answer through the view of a watch",
		[]edit{{mirrorStateFile, "err := s.GetRefusal(now)\n", "var err error\n"}},
		"mirror.TestRefusingStateShowsNoRecordAndNoAbsence",
	},
	{
		"mirror refusal: end a denial with a node that is cut off",
		[]edit{{mirrorMachineFile, "if state.safeTime >= m.denialTime && ", "if "}},
		"mirror.TestDenialEndsOnlyWithALaterSafeTime",
	},
}
