package service_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestNodeSendsALimitedNumberOfBackups(t *testing.T) {
	node, startedCount := testnode.Start(t, testnode.Options{}), 0
	var startBackup func(*service.BackupPage) error
	startBackup = func(*service.BackupPage) error {
		startedCount++
		_, err := node.Service.ExportBackup(testnode.NewContext(t), service.BackupRequest{}, startBackup)
		return err
	}
	require.ErrorIs(t, startBackup(nil), service.ErrOverloaded)
	require.Equal(t, 5, startedCount)
}

func TestBackupSendsALargeTailEarlyAndBoundsIt(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	for index := range 3 {
		node.Put(t, fmt.Sprint(index), strings.Repeat("v", 1<<20))
	}
	// exportBackup writes changeCount keys of about 1,000 bytes during the first page, under a limit of 10,000 bytes.
	exportBackup := func(changeCount int) (isTail []bool, err error) {
		_, err = node.Service.ExportBackup(testnode.NewContext(t), service.BackupRequest{MaxChangedKeysSize: 10_000}, func(page *service.BackupPage) error {
			isTail = append(isTail, page.IsTail)
			for ; changeCount > 0; changeCount-- {
				node.Put(t, fmt.Sprintf("%1000d", changeCount), "")
			}
			return nil
		})
		return isTail, err
	}
	isTail, err := exportBackup(1)
	require.NoError(t, err)
	require.Equal(t, []bool{false, false, false, false, true}, isTail)
	isTail, err = exportBackup(5)
	require.NoError(t, err)
	require.Equal(t, []bool{false, true, false, false, false}, isTail)
	_, err = exportBackup(10)
	require.ErrorIs(t, err, service.ErrOverloaded)
}

func TestBackupOfAnIncompleteNodeFetchesItsValuesOrFails(t *testing.T) {
	j, valueCount := newJoiner(t), 0
	countValues := func(page *service.BackupPage) error {
		for _, record := range page.Records {
			require.NotEmpty(t, record.Value)
			valueCount++
		}
		return nil
	}
	j.onFetch = func() error { return errors.New("no peer answers") }
	_, err := j.Service.ExportBackup(t.Context(), service.BackupRequest{}, countValues)
	require.ErrorIs(t, err, service.ErrUnavailable)

	j.onFetch = func() error { return nil }
	_, err = j.Service.ExportBackup(t.Context(), service.BackupRequest{}, countValues)
	require.NoError(t, err)
	require.Equal(t, joinerKeyCount, valueCount)
}
