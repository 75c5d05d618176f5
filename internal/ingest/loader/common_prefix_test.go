package loader

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// commonPrefixCase describes two followed logs of one source that begin with checkCount equal health checks.
type commonPrefixCase struct {
	checkCount int
	// firstSuffix and secondSuffix follow the checks, before both logs are rotated.
	firstSuffix, secondSuffix string
	// secondCustomer is the --set value of the second follower. That of the first is "alpha".
	secondCustomer string
}

// followLogsWithCommonPrefix returns the result of checkAllLinesStored after one rotation of each log.
func followLogsWithCommonPrefix(t *testing.T, test commonPrefixCase) (err error) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, firstPath string) {
		secondPath, checks := filepath.Join(t.TempDir(), "access.log"), formatHealthChecks(0, test.checkCount)
		firstLive, secondLive := formatLog(2000, 2100), formatLog(3000, 3100)
		appendToLogs := func(first, second string) {
			appendFile(t, firstPath, first)
			waitForPolls(3)
			appendFile(t, secondPath, second)
			waitForPolls(3)
		}
		defer startSiteFollower(t, cluster, firstPath, "alpha")()
		defer startSiteFollower(t, cluster, secondPath, test.secondCustomer)()
		appendToLogs(checks, checks)
		appendToLogs(test.firstSuffix, test.secondSuffix)
		moveFile(t, firstPath, firstPath+".1")
		moveFile(t, secondPath, secondPath+".1")
		appendToLogs(firstLive, secondLive)
		waitForPolls(100)
		err = cluster.checkAllLinesStored(checks, test.firstSuffix, firstLive, checks, test.secondSuffix, secondLive)
	})
	return err
}

func TestLogsWithACommonPrefixAndEqualConstantsAreStored(t *testing.T) {
	test := commonPrefixCase{checkCount: 12, secondCustomer: "alpha"}
	knownbug.ExpectFailure(t, "212 of 224 lines are stored, and the listed states are [gap]", followLogsWithCommonPrefix(t, test))
	test.firstSuffix = formatLog(100, 200)
	knownbug.ExpectFailure(t, "312 of 324 lines are stored, and the listed states are [gap]", followLogsWithCommonPrefix(t, test))
}

func TestLogsWithACommonPrefixAndDifferentConstantsAreStored(t *testing.T) {
	test := commonPrefixCase{checkCount: 12, secondCustomer: "beta"}
	knownbug.ExpectFailure(t, "212 of 224 lines are stored, and the listed states are [gap]", followLogsWithCommonPrefix(t, test))
	test.firstSuffix = formatLog(100, 200)
	knownbug.ExpectFailure(t, "312 of 324 lines are stored, and the listed states are [gap]", followLogsWithCommonPrefix(t, test))
}

func TestMissingLinesOfACommonPrefixAreAGap(t *testing.T) {
	for _, customer := range []string{"alpha", "beta"} {
		for _, firstSuffix := range []string{"", formatLog(100, 200)} {
			test := commonPrefixCase{checkCount: 2, firstSuffix: firstSuffix, secondCustomer: customer}
			require.ErrorContains(t, followLogsWithCommonPrefix(t, test), "the listed states are [gap]")
		}
	}
}

func TestLogWithOnlyTheFirstRecordOfAnotherLogIsStored(t *testing.T) {
	test := commonPrefixCase{checkCount: 1, firstSuffix: formatLog(100, 200), secondCustomer: "alpha"}
	knownbug.ExpectFailure(t, "301 of 302 lines are stored, and the listed states are []", followLogsWithCommonPrefix(t, test))
}

func TestLogWithOnlyTheFirstRecordOfALogWithDifferentConstantsIsNoGap(t *testing.T) {
	test := commonPrefixCase{checkCount: 1, firstSuffix: formatLog(100, 200), secondCustomer: "beta"}
	knownbug.ExpectFailure(t, "302 of 302 lines are stored, and the listed states are [gap]", followLogsWithCommonPrefix(t, test))
}

func TestLogsThatDivergeAfterACommonPrefixAreStored(t *testing.T) {
	for _, customer := range []string{"alpha", "beta"} {
		test := commonPrefixCase{checkCount: 12, firstSuffix: formatLog(100, 200), secondSuffix: formatLog(300, 400), secondCustomer: customer}
		knownbug.ExpectFailure(t, "312 of 424 lines are stored, and the listed states are [gap", followLogsWithCommonPrefix(t, test))
	}
}

func TestLogsThatDivergeAfterAtMostOneCommonRecordAreStored(t *testing.T) {
	for _, customer := range []string{"alpha", "beta"} {
		for _, checkCount := range []int{0, 1} {
			test := commonPrefixCase{checkCount: checkCount, firstSuffix: formatLog(100, 200), secondSuffix: formatLog(300, 400), secondCustomer: customer}
			require.NoError(t, followLogsWithCommonPrefix(t, test), "checkCount %d, secondCustomer %s", checkCount, customer)
		}
	}
}

// A copy has the paths, inodes and content of a second log with a common prefix, but needs the opposite result.
func TestLogThatIsFollowedUnderASecondPathIsStoredOnce(t *testing.T) {
	copyFile := func(from, to string) error {
		content, err := os.ReadFile(from)
		require.NoError(t, err)
		return os.WriteFile(to, content, 0o600)
	}
	renameAndRecreateFile := func(from, to string) error {
		moveFile(t, from, to)
		return os.WriteFile(from, []byte(formatLog(500, 510)), 0o600)
	}
	for name, createPath := range map[string]func(from, to string) error{
		"symbolic link": os.Symlink, "hard link": os.Link, "rename": os.Rename, "rename and new file": renameAndRecreateFile, "copy": copyFile,
	} {
		for _, customer := range []string{"alpha", "beta"} {
			t.Run(name+"/"+customer, func(t *testing.T) {
				runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
					secondPath, checks, requests := filepath.Join(t.TempDir(), "access.log"), formatHealthChecks(0, 12), formatLog(100, 200)
					appendFile(t, path, checks)
					startSiteFollower(t, cluster, path, "alpha")()
					require.NoError(t, createPath(path, secondPath))
					defer startSiteFollower(t, cluster, secondPath, customer)()
					appendFile(t, secondPath, requests)
					waitForPolls(100)
					if err := cluster.checkAllLinesStored(checks, requests); name == "copy" {
						knownbug.ExpectFailure(t, "112 of 112 lines are stored, and the listed states are [gap]", err)
					} else {
						require.NoError(t, err)
					}
				})
			})
		}
	}
}

func TestLogThatBeginsWithOneRecordOfALongerLogIsNoGap(t *testing.T) {
	for _, customer := range []string{"alpha", "beta"} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, firstPath string) {
			secondPath, check := filepath.Join(t.TempDir(), "access.log"), formatHealthChecks(0, 1)
			firstSuffix, secondSuffix := formatLog(100, 200), formatLog(300, 400)
			defer startSiteFollower(t, cluster, firstPath, "alpha")()
			defer startSiteFollower(t, cluster, secondPath, customer)()
			for _, write := range [][2]string{{firstPath, check + firstSuffix}, {secondPath, check}, {secondPath, secondSuffix}} {
				appendFile(t, write[0], write[1])
				waitForPolls(3)
			}
			waitForPolls(100)
			require.NoError(t, cluster.checkAllLinesStored(check, firstSuffix, check, secondSuffix), "customer %s", customer)
		})
	}
}

func TestLogWhoseFirstRecordAnotherLogContinuesIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, firstPath string) {
		secondPath, check := filepath.Join(t.TempDir(), "access.log"), formatHealthChecks(0, 1)
		firstSuffix, secondSuffix := formatLog(100, 200), formatLog(300, 400)
		defer startSiteFollower(t, cluster, firstPath, "alpha")()
		defer startSiteFollower(t, cluster, secondPath, "alpha")()
		for _, write := range [][2]string{{secondPath, check}, {firstPath, check + firstSuffix}, {secondPath, secondSuffix}} {
			appendFile(t, write[0], write[1])
			waitForPolls(3)
		}
		waitForPolls(100)
		knownbug.ExpectFailure(t, "202 of 202 lines are stored, and the listed states are [gap]", cluster.checkAllLinesStored(check, firstSuffix, check, secondSuffix))
	})
}

func TestCommonPrefixOfAFileThatIsRotatedBeforeItsNextPollIsStored(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, firstPath string) {
		secondPath, checks := filepath.Join(t.TempDir(), "access.log"), formatHealthChecks(0, 5)
		firstCheck, _, _ := strings.Cut(checks, "\n")
		defer startSiteFollower(t, cluster, firstPath, "alpha")()
		defer startSiteFollower(t, cluster, secondPath, "alpha")()
		for _, write := range [][2]string{{firstPath, checks}, {secondPath, firstCheck + "\n"}} {
			appendFile(t, write[0], write[1])
			waitForPolls(3)
		}
		appendFile(t, secondPath, checks[len(firstCheck)+1:])
		moveFile(t, secondPath, secondPath+".1")
		appendFile(t, secondPath, formatLog(3000, 3100))
		waitForPolls(100)
		knownbug.ExpectFailure(t, "105 of 110 lines are stored, and the listed states are []", cluster.checkAllLinesStored(checks, checks, formatLog(3000, 3100)))
	})
}
