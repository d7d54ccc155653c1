package voter

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// overdueDeliveryInterval separates the records of a delivery that has not ended, which would otherwise look like an idle path.
const overdueDeliveryInterval = 2 * time.Second

// Monitor takes a voter's measurements of the other voters, and exchanges diagnoses with them. No method may block.
type Monitor interface {
	// Both durations begin when the writer sends a batch. They end with the report that it has arrived, and that it is durable.
	RecordDelivery(voterName string, duration time.Duration)
	RecordAcknowledgement(voterName string, duration time.Duration)
	// GetOwnDiagnosis returns the same pointer until there is a new diagnosis, and nil before the first.
	GetOwnDiagnosis() *peerpb.Diagnosis
	ObserveDiagnosis(voterName string, diagnosis *peerpb.Diagnosis)
	// DescribeBottlenecks returns one line for the log.
	DescribeBottlenecks() string
}

// nopMonitor is the default Monitor.
type nopMonitor struct{}

func (nopMonitor) RecordDelivery(string, time.Duration)        {}
func (nopMonitor) RecordAcknowledgement(string, time.Duration) {}
func (nopMonitor) GetOwnDiagnosis() *peerpb.Diagnosis          { return nil }
func (nopMonitor) ObserveDiagnosis(string, *peerpb.Diagnosis)  {}
func (nopMonitor) DescribeBottlenecks() string                 { return "" }

// acknowledgementTimer times one batch at a time for each voter, whose name is the key. The Voter's lock guards it.
type acknowledgementTimer map[string]*batchSample

type batchSample struct {
	// index is 0 while no batch is timed.
	epoch, index uint64
	isDelivered  bool
	// sentID is the latest batch that was sent. The report of an earlier copy would make a retransmission look fast.
	sentID batch.ID
	// overdueTime is when the delivery is recorded, even if it has not ended.
	sendTime, overdueTime time.Duration
	// isFollowing is true if the voter's latest report shows that it takes batches as they arrive.
	isFollowing bool
	reportTime  time.Duration
}

func (t acknowledgementTimer) observeEnvelope(envelope *consensus.Envelope, now time.Duration) {
	message, isAppend := envelope.Message.(*consensus.Append)
	if !isAppend || message.Epoch == consensus.NoWriterEpoch {
		return
	}
	sample := t[envelope.To]
	if sample == nil {
		sample = &batchSample{}
		t[envelope.To] = sample
	}
	if !sample.sentID.IsBefore(message.Batch.GetPosition().GetID()) {
		return
	}
	sample.sentID = message.Batch.GetPosition().GetID()
	if sample.isFollowing && (sample.index == 0 || sample.epoch != message.Epoch) {
		sample.epoch, sample.index, sample.isDelivered = message.Epoch, message.Batch.GetIndex(), false
		sample.sendTime, sample.overdueTime = now, now+overdueDeliveryInterval
	}
}

func (t acknowledgementTimer) observeReport(report *consensus.Report, now time.Duration, monitor Monitor) {
	sample := t[report.Name]
	if sample == nil {
		return
	}
	// The outage of a voter is no measurement of its path or its disk.
	wasAbsent := now > sample.reportTime+overdueDeliveryInterval
	sample.isFollowing, sample.reportTime = report.Admitted && !report.Failed && !report.CatchingUp, now
	if !sample.isFollowing || wasAbsent || report.Epoch != sample.epoch {
		sample.index = 0
	}
	if sample.index == 0 {
		return
	}
	if hasArrived := report.Matched >= sample.index; !sample.isDelivered && (hasArrived || now >= sample.overdueTime) {
		sample.isDelivered, sample.overdueTime = hasArrived, now+overdueDeliveryInterval
		monitor.RecordDelivery(report.Name, now-sample.sendTime)
	}
	if report.Ack >= sample.index {
		sample.index = 0
		monitor.RecordAcknowledgement(report.Name, now-sample.sendTime)
	}
}

// passMessage gives the core a message from another voter. It requires lock.
func (v *Voter) passMessage(core *Core, message consensus.Message) {
	if report, isReport := message.(*consensus.Report); isReport && v.isWriter.Load() {
		v.acknowledgementTimer.observeReport(report, core.now, v.options.Monitor)
	}
	core.Receive(message)
}
