package files

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/agent/delivery/deliverytest"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// K829.
func TestFilesFollowThePathOfTheOutputDirectory(t *testing.T) {
	for name, damage := range map[string]func(directoryPath string) error{
		"replaced": func(directoryPath string) error {
			return errors.Join(os.Rename(directoryPath, directoryPath+".old"), os.MkdirAll(directoryPath, 0o700))
		},
		"removed":      func(directoryPath string) error { return os.Rename(directoryPath, directoryPath+".old") },
		"link removed": func(directoryPath string) error { return os.Remove(filepath.Join(directoryPath, currentName)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := Options{Directory: filepath.Join(t.TempDir(), "output")}
			output, _ := startOutput(t, options)
			snapshot := deliverytest.ApplyWrite(nil, map[string]string{"shop": "allow", "admin": "allow"})
			waitForOutcome(t, output, snapshot)
			require.NoError(t, damage(options.Directory))
			snapshot = deliverytest.ApplyWrite(snapshot, map[string]string{"admin": deliverytest.Deleted})
			output.SetSnapshot(snapshot)
			require.Eventually(t, func() bool { return output.GetActivation().Position == snapshot.Position }, time.Minute, time.Millisecond)
			require.Equal(t, describeTree(snapshot), readTree(t, filepath.Join(options.Directory, currentName)))
		})
	}
}

func TestDirectoryThatIsReplacedDuringTheReloadIsNotActivated(t *testing.T) {
	command := `mv "$TIDEMARK_OUTPUT_DIR" "$(mktemp -d "$TIDEMARK_OUTPUT_DIR.XXXXXX")"`
	output, _ := startOutput(t, Options{Directory: filepath.Join(t.TempDir(), "output"), ReloadCommand: command, ReloadTimeout: time.Minute})
	require.Contains(t, waitForOutcome(t, output, deliverytest.ApplyWrite(nil, nil)).Problem, "was replaced")
}

// K834.
func TestInvalidKeyDoesNotKeepTheFileOfAnEndedKey(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		options := Options{Directory: t.TempDir(), ReloadCommand: `cd "$TIDEMARK_OUTPUT_DIR"; ls current >loaded`, ReloadTimeout: time.Minute}
		valid := deliverytest.ApplyWrite(nil, map[string]string{"lasting": "1"})
		builder := recordset.NewBuilder(valid.Records)
		for _, key := range []string{"ended", "later"} {
			builder.PutRecord(&recordset.Record{Key: key, Value: []byte("1"), Version: 1, HasLease: true})
		}
		builder.PutRecord(&recordset.Record{Key: "ban", Value: []byte("1"), Version: 1, HasLease: true, TTLDeadline: time.Now().Add(time.Hour).UnixMilli()})
		valid.Records = builder.Build()
		output, stop := startOutput(t, options)
		if waitForOutcome(t, output, valid); restarts {
			stop()
			output, _ = startOutput(t, options)
		}
		invalid := deliverytest.ApplyWrite(valid, map[string]string{"notes/": "1", "added": "1", "lasting": deliverytest.Deleted, "ended": deliverytest.Deleted, "ban": deliverytest.Deleted})
		require.Contains(t, waitForOutcome(t, output, invalid).Problem, `"notes/"`)
		require.Equal(t, map[string]string{".": "directory", "ban": "1", "lasting": "1", "later": "1"}, readTree(t, filepath.Join(options.Directory, currentName)))
		loaded, err := os.ReadFile(filepath.Join(options.Directory, "loaded"))
		require.NoError(t, err)
		require.Equal(t, "ban\nlasting\nlater\n", string(loaded))
	}
}

// newBanSnapshot returns a snapshot with the temporary key "ban".
func newBanSnapshot(ttlDeadline int64) *delivery.Snapshot {
	snapshot := deliverytest.ApplyWrite(nil, map[string]string{"lasting": "1"})
	builder := recordset.NewBuilder(snapshot.Records)
	builder.PutRecord(&recordset.Record{Key: "ban", Value: []byte("1"), Version: 1, HasLease: true, TTLDeadline: ttlDeadline})
	snapshot.Records = builder.Build()
	return snapshot
}

// K834.
func TestKeyThatIsDeletedBesideAnInvalidKeyKeepsItsFileBeyondItsTTL(t *testing.T) {
	d, now := openTestDirectory(t, t.TempDir()), time.Now()
	valid := newBanSnapshot(now.Add(time.Hour).UnixMilli())
	require.NoError(t, d.switchTree(newBanSnapshot(0)))
	require.NoError(t, d.switchTree(valid))
	invalid := deliverytest.ApplyWrite(valid, map[string]string{"notes/": "1", "ban": deliverytest.Deleted})
	for _, checkTime := range []time.Time{now, now.Add(2 * time.Hour)} {
		require.NoError(t, d.close())
		d = openTestDirectory(t, d.path)
		_, err := d.removeEndedKeys(invalid, checkTime)
		require.NoError(t, err)
		require.FileExists(t, filepath.Join(d.path, currentName, "ban"))
	}
}

// K1017. The output skips the generation in which the key has expired.
func TestKeyThatExpiresEarlyBesideAnInvalidKeyLosesItsFile(t *testing.T) {
	options, now := Options{Directory: t.TempDir(), Changed: syncutil.NewWakeup()}, time.Now()
	valid := newBanSnapshot(now.Add(time.Hour).UnixMilli())
	require.NoError(t, writeInheritedTree(options.Directory, valid))
	output, err := Open(options)
	require.NoError(t, err)
	expired := deliverytest.ApplyWrite(valid, map[string]string{"notes/": "1", "ban": deliverytest.Deleted})
	later := deliverytest.ApplyWrite(expired, map[string]string{"other": "1"})
	expired.ExpiryDeadlines = map[string]int64{"ban": now.UnixMilli()}
	output.SetSnapshot(expired)
	output.SetSnapshot(later)
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { output.Run(ctx) })
	assert.Eventually(t, func() bool { return output.GetActivation().RejectedPosition == later.Position }, time.Minute, time.Millisecond)
	cancel()
	tasks.Wait()
	require.NoError(t, output.Close())
	require.Equal(t, map[string]string{".": "directory", "lasting": "1"}, readTree(t, filepath.Join(options.Directory, currentName)))
}

// K1017.
func TestDeletionThatMayBeAnExpiryKeepsTheDeadlineOfTheFile(t *testing.T) {
	d, deadline := openTestDirectory(t, t.TempDir()), time.Now().Add(time.Hour)
	valid := newBanSnapshot(deadline.UnixMilli())
	require.NoError(t, d.switchTree(valid))
	d.addExpiryDeadlines(map[string]int64{"ban": deadline.UnixMilli()})
	for _, now := range []time.Time{time.Now(), deadline} {
		_, err := d.removeEndedKeys(deliverytest.ApplyWrite(valid, map[string]string{"notes/": "1", "ban": deliverytest.Deleted}), now)
		require.NoError(t, err)
		_, err = os.Stat(filepath.Join(d.path, currentName, "ban"))
		require.Equal(t, now.Before(deadline), err == nil)
	}
}

// K1067 and K1068. A deadline of 0 stands for a permanent key.
func TestFileTakesTheNewTTLOfItsKeyBesideAnInvalidKey(t *testing.T) {
	now := time.Now()
	early, late := now.Add(time.Hour).UnixMilli(), now.Add(2*time.Hour).UnixMilli()
	putBan := func(snapshot *delivery.Snapshot, version uint64, deadline int64) *delivery.Snapshot {
		builder := recordset.NewBuilder(snapshot.Records)
		builder.PutRecord(&recordset.Record{Key: "ban", Value: fmt.Append(nil, version), Version: version, HasLease: deadline != 0, TTLDeadline: deadline})
		snapshot.Records = builder.Build()
		return snapshot
	}
	for _, deadlines := range [][2]int64{{early, late}, {early, 0}, {late, early}, {0, early}} {
		d, valid := openTestDirectory(t, t.TempDir()), putBan(newBanSnapshot(0), 1, deadlines[0])
		require.NoError(t, d.switchTree(valid))
		invalid := putBan(deliverytest.ApplyWrite(valid, map[string]string{"notes/": "1"}), 2, deadlines[1])
		for _, isSwitchExpected := range []bool{true, false} {
			isSwitched, err := d.removeEndedKeys(invalid, now)
			require.NoError(t, err)
			require.Equal(t, isSwitchExpected, isSwitched, deadlines)
		}
		info, err := os.Stat(filepath.Join(d.path, currentName, "ban"))
		require.NoError(t, err)
		file := newFileRecord("ban", info)
		require.Equal(t, deadlines[1] != 0, file.HasLease, deadlines)
		require.True(t, !file.HasLease || file.TTLDeadline == deadlines[1], deadlines)
		require.Equal(t, "1", readTree(t, filepath.Join(d.path, currentName))["ban"])
	}
}

// K1068. The output skips the generation in which the key has a TTL.
func TestPermanentFileOfAnExpiredKeyIsRemovedBesideAnInvalidKey(t *testing.T) {
	d, valid, now := openTestDirectory(t, t.TempDir()), newBanSnapshot(0), time.Now()
	require.NoError(t, d.switchTree(valid))
	d.addExpiryDeadlines(map[string]int64{"lasting": now.UnixMilli()})
	_, err := d.removeEndedKeys(deliverytest.ApplyWrite(valid, map[string]string{"notes/": "1", "lasting": deliverytest.Deleted}), now)
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(d.path, currentName, "lasting"))
}

func writeInheritedTree(directoryPath string, snapshot *delivery.Snapshot) error {
	d, err := openDirectory(directoryPath)
	if err != nil {
		return err
	}
	return errors.Join(d.switchTree(snapshot), d.close())
}

// K1018. The agent has no snapshot, or one from a replica that is behind its files.
func TestInheritedFileEndsWithoutANewerSnapshot(t *testing.T) {
	for _, snapshot := range []*delivery.Snapshot{nil, {Position: client.MirrorPosition{ClusterID: "cluster"}, Generation: 1}} {
		options := Options{Directory: t.TempDir(), ReloadCommand: `cd "$TIDEMARK_OUTPUT_DIR"; ls current >loaded`, ReloadTimeout: time.Minute}
		deadline := time.Now().Add(time.Hour).UnixMilli()
		require.NoError(t, writeInheritedTree(options.Directory, newBanSnapshot(deadline)))
		output, err := Open(options)
		require.NoError(t, err)
		require.Equal(t, map[string]int64{"ban": deadline}, output.inheritedDeadlines)
		_ = output.deliverSnapshot(t.Context(), snapshot)
		require.FileExists(t, filepath.Join(options.Directory, currentName, "ban"))

		output.inheritedDeadlines["ban"], output.directory.records.GetRecord("ban").TTLDeadline = 1, 1 // The hour has passed.
		require.Equal(t, snapshot == nil, output.deliverSnapshot(t.Context(), snapshot) == nil)
		loaded, err := os.ReadFile(filepath.Join(options.Directory, "loaded"))
		require.NoError(t, errors.Join(err, output.Close()))
		require.Equal(t, "lasting\n", string(loaded))
	}
}

// K834. The agent first sees the deletion after the deadline, as if it had been down.
func TestLateDeletionBesideAnInvalidKeySplitsNoTransaction(t *testing.T) {
	d, now := openTestDirectory(t, t.TempDir()), time.Now()
	valid := newBanSnapshot(now.UnixMilli())
	require.NoError(t, d.switchTree(valid))
	_, err := d.removeEndedKeys(deliverytest.ApplyWrite(valid, map[string]string{"notes/": "1", "ban": deliverytest.Deleted, "permanent-ban": "1"}), now)
	require.NoError(t, err)
	_, err = os.Stat(filepath.Join(d.path, currentName, "ban"))
	knownbug.ExpectFailure(t, "K834", err, "no such file")
}

// K835. Without the deadline, an agent that starts during a suspension keeps the file.
func TestRestartedAgentReadsTheDeadlineOfAFile(t *testing.T) {
	d := openTestDirectory(t, t.TempDir())
	checkDeadline := func(offset time.Duration) error {
		expected := time.Now().Add(offset).UnixMilli()
		require.NoError(t, d.switchTree(newBanSnapshot(expected)))
		if actual := (&Output{options: Options{Directory: d.path}}).ReadRecord("ban").TTLDeadline; actual != expected {
			return fmt.Errorf("TTLDeadline is %d, expected %d", actual, expected)
		}
		return nil
	}
	require.NoError(t, checkDeadline(time.Hour))
	require.NoError(t, checkDeadline(-time.Hour))

	require.NoError(t, d.root.Chtimes("current/ban", time.Now().Add(-time.Minute).Truncate(time.Second), time.Time{})) // As after a read with strictatime.
	require.NoError(t, d.root.Chmod("current/ban", fileMode))
	_ = unix.Removexattr(filepath.Join(d.path, "current/ban"), deadlineAttributeName) // As on a file system without extended attributes.
	require.NoError(t, d.root.Chmod("current/ban", temporaryFileMode))
	var err error
	if (&Output{options: Options{Directory: d.path}}).ReadRecord("ban").TTLDeadline == 0 {
		err = errors.New("a read has erased the deadline")
	}
	knownbug.ExpectFailure(t, "K835", err, "erased the deadline")
}

// K835.
func TestDeadlineOfAFileOutlastsARead(t *testing.T) {
	directoryPath := t.TempDir()
	if err := unix.Setxattr(directoryPath, deadlineAttributeName, nil, 0); errors.Is(err, unix.ENOTSUP) {
		t.Skip("the file system has no extended attributes")
	}
	d := openTestDirectory(t, directoryPath)
	for _, deadline := range []int64{time.Now().Add(time.Hour).UnixMilli(), 0, time.Now().Add(-time.Hour).UnixMilli()} {
		require.NoError(t, d.switchTree(newBanSnapshot(deadline)))
		require.NoError(t, d.root.Chtimes("current/ban", time.Now().Add(-time.Minute).Truncate(time.Second), time.Time{})) // As after a read with strictatime.
		records, err := readRecords(d.root, d.currentPath)
		require.NoError(t, err)
		require.True(t, records.GetRecord("ban").HasLease)
		require.Equal(t, deadline, records.GetRecord("ban").TTLDeadline)
	}
}

// K1453. Kubernetes adds these permissions to a volume with fsGroup.
func TestWritableFileOfATemporaryKeyKeepsItsDeadline(t *testing.T) {
	d := openTestDirectory(t, t.TempDir())
	deadline := time.Now().Add(time.Hour).UnixMilli()
	require.NoError(t, d.switchTree(newBanSnapshot(deadline)))
	readDeadline := func() int64 {
		records, err := readRecords(d.root, d.currentPath)
		require.NoError(t, err)
		return records.GetRecord("ban").TTLDeadline
	}
	require.Equal(t, deadline, readDeadline())
	require.NoError(t, d.switchTree(newBanSnapshot(deadline+1))) // The read may have replaced the access time.
	require.NoError(t, d.root.Chmod("current/ban", temporaryFileMode|0o660))
	var err error
	if actual := readDeadline(); actual != deadline+1 {
		err = fmt.Errorf("TTLDeadline is %d, expected %d", actual, deadline+1)
	}
	knownbug.ExpectFailure(t, "K1453", err, "TTLDeadline is 0,")
}

// K1444.
func TestExecutableFileOfAPermanentKeyStaysPermanent(t *testing.T) {
	d := openTestDirectory(t, t.TempDir())
	require.NoError(t, d.switchTree(newBanSnapshot(1)))
	require.NoError(t, d.root.Chmod("current/lasting", 0o755))
	records, err := readRecords(d.root, d.currentPath)
	require.NoError(t, err)
	require.False(t, records.GetRecord("lasting").HasLease)
}

// K1442. The process can be killed at any moment of a switch.
func TestRenewedFileNeverAppearsPermanent(t *testing.T) {
	d := openTestDirectory(t, t.TempDir())
	require.NoError(t, d.switchTree(newBanSnapshot(1)))
	file, err := d.root.Open("current/ban")
	require.NoError(t, err)
	defer file.Close()
	var isDone, hasAppearedPermanent atomic.Bool
	var observer sync.WaitGroup
	observer.Go(func() {
		for !isDone.Load() {
			if info, err := file.Stat(); err != nil || !newFileRecord("ban", info).HasLease {
				hasAppearedPermanent.Store(true)
			}
		}
	})
	for deadline := int64(2); deadline < 5000 && err == nil; deadline++ {
		err = saveDeadlineAttribute(d.root, "current/ban", deadline)
	}
	isDone.Store(true)
	observer.Wait()
	require.NoError(t, err)
	require.False(t, hasAppearedPermanent.Load())
}

// K835.
func TestFileThatHasExpiredBeforeTheStartEndsWithoutASnapshot(t *testing.T) {
	options, startTime := Options{Directory: t.TempDir()}, time.Now()
	require.NoError(t, writeInheritedTree(options.Directory, newBanSnapshot(startTime.Add(-time.Hour).UnixMilli())))
	output, err := Open(options)
	require.NoError(t, err)
	defer output.Close()
	require.GreaterOrEqual(t, output.inheritedDeadlines["ban"], startTime.Add(overdueFileDelay).UnixMilli())
	output.inheritedDeadlines["ban"] = 1 // The delay has passed.
	require.NoError(t, output.deliverSnapshot(t.Context(), nil))
	require.NoFileExists(t, filepath.Join(options.Directory, currentName, "ban"))
}

// K1212.
func TestKeyThatGetsALeaseLosesItsDeadline(t *testing.T) {
	d := openTestDirectory(t, t.TempDir())
	require.NoError(t, d.switchTree(newBanSnapshot(time.Now().Add(time.Hour).UnixMilli())))
	require.NoError(t, d.switchTree(newBanSnapshot(0)))
	require.Zero(t, (&Output{options: Options{Directory: d.path}}).ReadRecord("ban").TTLDeadline)
}

// K836.
func TestTreeOfAnEarlierProcessStaysForItsReaders(t *testing.T) {
	directoryPath, snapshot := t.TempDir(), deliverytest.ApplyWrite(nil, map[string]string{"rules/a": "deny"})
	d := openTestDirectory(t, directoryPath)
	require.NoError(t, d.switchTree(snapshot))
	inheritedPath, inherited := filepath.Join(directoryPath, d.currentPath), describeTree(snapshot)
	require.NoError(t, d.close())

	d, startTime := openTestDirectory(t, directoryPath), time.Now()
	for index := range treeCount - 1 {
		snapshot = deliverytest.ApplyWrite(snapshot, map[string]string{"counter": fmt.Sprint(index)})
		require.NoError(t, d.switchTree(snapshot))
		require.Equal(t, inherited, readTree(t, inheritedPath))
	}
	require.True(t, d.getSwitchTime().After(startTime.Add(retentionPeriod)))
}

// K837.
func TestEachSwitchUndoesTheChangesOfOtherPrograms(t *testing.T) {
	d := openTestDirectory(t, t.TempDir())
	snapshot := deliverytest.ApplyWrite(nil, map[string]string{"a/removed": "1", "a/edited": "1", "b/replaced": "1"})
	switchAndCheck := func() {
		for index := range 2 * treeCount {
			snapshot = deliverytest.ApplyWrite(snapshot, map[string]string{"counter": fmt.Sprint(index)})
			require.NoError(t, d.switchTree(snapshot))
			require.Equal(t, describeTree(snapshot), readTree(t, filepath.Join(d.path, currentName)))
		}
	}
	switchAndCheck()
	require.NoError(t, errors.Join(
		d.root.Remove("current/a/removed"), d.root.WriteFile("current/a/edited", []byte("edited"), 0o600), d.root.WriteFile("current/a/added", nil, 0o600),
		d.root.RemoveAll("current/b"), d.root.Symlink("a", "current/b"), d.root.MkdirAll("current/c/d", 0o700), d.root.RemoveAll(d.retired[1].path)))
	switchAndCheck()
}

// K862.
func TestRetiredTreesLoseDeletedAndReplacedValues(t *testing.T) {
	d := openTestDirectory(t, t.TempDir())
	var snapshot *delivery.Snapshot
	for _, values := range []map[string]string{{"a/deleted": "secret", "replaced": "secret"}, {"other": "1"}, {"a/deleted": deliverytest.Deleted, "replaced": "2"}} {
		snapshot = deliverytest.ApplyWrite(snapshot, values)
		require.NoError(t, d.switchTree(snapshot))
	}
	listValues := func() []string { return slices.Collect(maps.Values(readTree(t, filepath.Join(d.path, treesName)))) }
	d.pruneRetiredTrees(d.retired[1].retireTime.Add(retentionPeriod))
	require.Contains(t, listValues(), "secret")
	d.pruneRetiredTrees(time.Now().Add(pruneDelay))
	require.NotContains(t, listValues(), "secret")
	require.Equal(t, describeTree(snapshot), readTree(t, filepath.Join(d.path, currentName)))
}

// K945.
func TestReplicaFromBeforeARestoreDoesNotReplaceTheFiles(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	discarded := deliverytest.ApplyWrite(nil, map[string]string{"a": "allow"})
	restored := deliverytest.ApplyWrite(discarded, map[string]string{"a": "deny"})
	restored.Position.ClusterID = "restored"
	output, stop := startOutput(t, options)
	waitForOutcome(t, output, restored)
	stop()

	output, _ = startOutput(t, options)
	discarded.IsRegistered = false
	require.Contains(t, waitForOutcome(t, output, discarded).Problem, "the files have cursor 2")
	require.Equal(t, describeTree(restored), readTree(t, filepath.Join(options.Directory, currentName)))

	registered := new(*discarded) // The operator has given the agent a new cluster.
	registered.IsRegistered, registered.Generation = true, 2
	registered.Position.Index++
	require.Equal(t, registered.Position, waitForOutcome(t, output, registered).Position)
}

// K946. A second copy of the files may not fit.
func TestSwitchAfterAFailureLinksTheEqualFiles(t *testing.T) {
	d, snapshot := openTestDirectory(t, t.TempDir()), deliverytest.ApplyWrite(nil, map[string]string{"equal": "1", "edited": "1"})
	require.NoError(t, d.switchTree(snapshot))
	before, err := d.root.Stat("current/equal")
	require.NoError(t, err)
	require.NoError(t, d.root.WriteFile("current/edited", []byte("2"), 0o600))
	pruneTime := d.pruneTime
	d.hasFailed = true
	require.NoError(t, d.reopen())
	require.Equal(t, pruneTime, d.pruneTime)

	require.NoError(t, d.switchTree(snapshot))
	after, err := d.root.Stat("current/equal")
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after))
	require.Equal(t, describeTree(snapshot), readTree(t, filepath.Join(d.path, currentName)))
}

// K1122. A limit on the file size stands for a volume without room for the new value.
func TestValueThatDoesNotFitKeepsNoFileOfAnEndedKey(t *testing.T) {
	const maxFileSize = 8 << 20
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileSize, Max: limit.Max}))
	t.Cleanup(func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)) })
	options := Options{Directory: t.TempDir(), ReloadCommand: `cd "$TIDEMARK_OUTPUT_DIR"; ls current >>loaded`, ReloadTimeout: time.Minute}
	output, _ := startOutput(t, options)
	snapshot := newBanSnapshot(1)
	waitForOutcome(t, output, snapshot)
	for range 2 {
		snapshot = deliverytest.ApplyWrite(snapshot, map[string]string{"ban": deliverytest.Deleted, "large": strings.Repeat("v", maxFileSize+1)})
		require.Contains(t, waitForOutcome(t, output, snapshot).Problem, "file too large")
	}
	loaded, err := os.ReadFile(filepath.Join(options.Directory, "loaded"))
	require.NoError(t, err)
	require.Equal(t, "ban\nlasting\n"+"lasting\n", string(loaded), "only the removal causes a reload")
}

// K1313. A full volume has no room for a second copy of the value.
func TestChangeOfATTLWritesNoValueAgain(t *testing.T) {
	d, now := openTestDirectory(t, t.TempDir()), time.Now()
	valid, filePath := newBanSnapshot(now.Add(time.Hour).UnixMilli()), filepath.Join(d.path, currentName, "ban")
	require.NoError(t, d.switchTree(valid))
	original, err := os.Stat(filePath)
	require.NoError(t, err)
	renewed, builder := new(*valid), recordset.NewBuilder(valid.Records)
	builder.PutRecord(&recordset.Record{Key: "ban", Value: []byte("2"), Version: 3, HasLease: true, TTLDeadline: now.Add(time.Minute).UnixMilli()})
	renewed.Records = builder.Build()
	for _, snapshot := range []*delivery.Snapshot{deliverytest.ApplyWrite(valid, map[string]string{"ban": deliverytest.Deleted}), renewed} {
		_, err := d.removeEndedKeys(snapshot, now)
		require.NoError(t, err)
		info, err := os.Stat(filePath)
		require.NoError(t, err)
		require.True(t, os.SameFile(original, info))
		require.Equal(t, snapshot == renewed, newFileRecord("ban", info).HasLease)
	}
}

// K1350. Under relatime, a read replaces a past access time once the file's link count has changed.
func TestOverdueFileKeepsItsDeadlineAfterARead(t *testing.T) {
	options, deadline := Options{Directory: t.TempDir()}, time.Now().Add(-time.Hour).UnixMilli()
	d := openTestDirectory(t, options.Directory)
	require.NoError(t, d.switchTree(newBanSnapshot(deadline)))
	require.NoError(t, d.close())
	output, err := Open(options)
	require.NoError(t, err)
	defer output.Close()
	getDeadlineAfterRead := func() int64 {
		require.NoError(t, output.directory.root.Chtimes("current/ban", time.Now().Truncate(time.Second), time.Time{}))
		return (&Output{options: options}).ReadRecord("ban").TTLDeadline
	}
	require.Equal(t, deadline, getDeadlineAfterRead())
	require.NoError(t, output.directory.switchTree(newBanSnapshot(deadline)))
	require.Equal(t, deadline, getDeadlineAfterRead(), "a switch links the file again (K1384)")
	require.NoError(t, output.directory.switchTree(newBanSnapshot(time.Now().Add(time.Hour).UnixMilli())))
	require.NotEqual(t, deadline, getDeadlineAfterRead(), "the key has been put again")
}
