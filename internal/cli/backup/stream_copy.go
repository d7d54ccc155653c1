package backup

import (
	"context"
	"errors"

	"github.com/dosmark/tidemark/api"
)

// copyToStream is for an output that cannot be rewound. It writes no frame of the final section until it has all of them,
// so that it can compute that section again, with a watch, if its cursor is trimmed.
func (s Source) copyToStream(ctx context.Context, frames *frameWriter, version uint32) (Summary, *api.GetClusterStateResponse, error) {
	baseCursor, options, err := s.writeBaseSection(ctx, s.newInitialOptions(), func(page *api.ListResponse) error { return frames.writeFrame(page) })
	if err != nil {
		return Summary{}, nil, err
	}
	summary, state, err := s.runBufferedSecondPass(ctx, frames, version, baseCursor, options)
	options.AtCursor = 0
	if errors.Is(err, errSpoolUnwritable) { // The second pass needs no file unless it is trimmed.
		spoolError := err
		if summary, state, err = s.runSecondPass(ctx, frames, version, baseCursor, options); IsTrimmed(err) {
			err = errors.Join(err, spoolError)
		}
		return summary, state, err
	}
	if !IsTrimmed(err) {
		return summary, state, err
	}
	spool, err := newEncryptedSpool(s.StreamSpoolDirectory)
	if err != nil {
		return Summary{}, nil, err
	}
	defer spool.file.Close()
	s.Spool = spool
	return s.runWatchedPass(ctx, frames, version, options, func(page *api.ListResponse) error {
		for _, record := range page.Records {
			if record.Version <= baseCursor { // The base section in frames has this value.
				record.Value = nil
			}
		}
		return nil
	})
}

// runBufferedSecondPass writes to frames only after the pass has succeeded.
func (s Source) runBufferedSecondPass(ctx context.Context, frames *frameWriter, version uint32, baseCursor uint64, options *api.ReadOptions) (Summary, *api.GetClusterStateResponse, error) {
	spool, err := newEncryptedSpool(s.StreamSpoolDirectory)
	if err != nil {
		return Summary{}, nil, err
	}
	defer spool.file.Close()
	summary, state, err := s.runSecondPass(ctx, &frameWriter{output: spool}, version, baseCursor, options)
	if err != nil {
		return Summary{}, nil, err
	}
	for page, err := range (&frameReader{file: spool}).readSection {
		if err == nil {
			err = frames.writeFrame(page)
		}
		if err != nil {
			return Summary{}, nil, err
		}
	}
	return summary, state, nil
}
