"""Builds the product with each planted bug. A unit test and a schedule must both expose it."""

import os
import shutil
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from promises.judge.findings import Rule
from promises.judge.judgement import RETURNS
from promises.judge.outcome_rules import OVERRULED, WITHHELD
from promises.lab.trial import RIVAL_SIMULATION
from promises.runner import Job, run
from promises.schedules import SCHEDULES
from promises.schema import REPOSITORY

PROGRAMS = ("layercast", "layercast-receiver")


@dataclass(frozen=True)
class Bug:
    name: str
    schedule: str
    # A rule, or another of the schedule's objections.
    objection: str
    # A part of the product, and a quick test of that part which the bug fails.
    part: str
    unit_test: str

    @property
    def unit_tests(self) -> str:
        """The program with that test, within the build directory."""
        return f"tests/{self.part}_tests"

    @property
    def patch(self) -> Path:
        return Path(__file__).with_name(f"{self.name}.patch")

    @property
    def source(self) -> str:
        """The one file that the patch changes."""
        return self.patch.read_text().partition("+++ b/")[2].split()[0]

    @property
    def needs(self) -> dict[str, int]:
        return SCHEDULES[self.schedule].needs

    def catch(self, program: Path, home: Path) -> tuple[bool, str]:
        """Whether the program, which has the bug, is caught, and what was found."""
        result = run(Job(self.schedule, program, home / "trial"))
        findings = result.findings
        if findings is None or self.objection not in SCHEDULES[self.schedule].objections(findings):
            return False, f"{result.output}\nNo objection was '{self.objection}'."
        return True, findings["examples"].get(self.objection, [""])[0]


class BugOfACase(Bug):
    """The lab cannot expose it. `schedule` is a case's ID, and `objection` what that prints."""

    @property
    def needs(self) -> dict[str, int]:
        return {"cores": 2, "faults": True}

    def catch(self, program: Path, home: Path) -> tuple[bool, str]:
        done = subprocess.run(
            [sys.executable, REPOSITORY / "tests/cases/try", self.schedule],
            env=os.environ | {"LAYERCAST": str(program)},
            capture_output=True,
            text=True,
        )
        return done.returncode == 1 and self.objection in done.stdout, done.stdout + done.stderr


BUGS = {
    bug.name: bug
    for bug in (
        Bug(
            "skipped-verification",
            "corruption",
            Rule.TRUE_LAYERS,
            "phone",
            "Phone.NeverReportsALayerWithAFlippedBitNorOneAboveIt",
        ),
        Bug(
            "swapped-layers",
            "partial_coverage",
            Rule.TRUE_LAYERS,
            "phone",
            "Phone.NeedsNoRepairWithoutLoss",
        ),
        Bug(
            "air-before-commit",
            "towers_cut_from_store",
            Rule.COMMIT_FIRST,
            "tower",
            "Towers.HaveNoPlanUntilTheStoreHasConfirmedIt",
        ),
        Bug(
            "sent-before-commit",
            "partial_coverage",
            Rule.COMMIT_FIRST,
            "tower",
            "Towers.HaveNoPlanUntilTheStoreHasConfirmedIt",
        ),
        Bug(
            "released-early",
            "partial_coverage",
            Rule.EARLY,
            "host",
            "AirGateTest.AWholeBlockAppearsAtItsOpeningAndNoSooner",
        ),
        Bug(
            "closed-early",
            "towers_pause_past_the_lead",
            Rule.CAUSE,
            "host",
            "AirGateTest.AHoleCanBeFilledUntilItsBlockEndsAndNoLater",
        ),
        Bug(
            "head-start-costs-the-lead",
            "head_start_beyond_the_lead",
            Rule.ISOLATION,
            "feed",
            "FeedSchedule.ABlockHasLeftTheWholeLeadBeforeItOpensHoweverShortTheDeadline",
        ),
        Bug(
            "margin-stretched",
            "cohorts_stopped",
            Rule.MARGIN,
            "receiver",
            "Receiver.ALayerThatTakesLongerThanTheMarginIsMissedLongBeforeTheDeadline",
        ),
        Bug(
            "cohort-played-again",
            "cohorts_stopped",
            Rule.MARGIN,
            "receiver",
            "Receiver.AStopCostsOnlyTheRunningCohortWhichGetsNoSecondTry",
        ),
        BugOfACase(
            "part-of-the-reports-trusted",
            "Q308",
            "kept without the towers",
            "results",
            "PartialEvidence.ADirectoryIsIncompleteUntilItsCopyHasEnded",
        ),
        BugOfACase(
            "late-try-counted",
            "KA10b",
            "counted after the deadline",
            "receiver",
            "Receiver.ASecondTryPastTheDeadlineNeitherCountsNorTakesALayerAway",
        ),
        BugOfACase(
            "slow-phone-played-again",
            "KA10c",
            "were played again",
            "receiver",
            "Receiver.APhoneThatIsSlowByItselfGetsNoSecondTryEvenIfItAlsoWaited",
        ),
        Bug(
            "overwritten-plan",
            "towers",
            Rule.ONE_PLAN,
            "store",
            "StoreClientTest.TheFirstProposalIsThePlan",
        ),
        Bug(
            "forgotten-plan",
            "etcd_trap",
            Rule.COMMIT_FIRST,
            "store",
            "StoreTest.EitherDiskOfAQuorumIsEnough",
        ),
        Bug(
            "late-called-on-time",
            "receivers",
            Rule.DEADLINE,
            "host",
            "AirGateTest.HoweverTheBoundsMoveAPhoneHasNoLongerThanTheTimelineGivesIt",
        ),
        Bug(
            "acknowledged-before-sync",
            "collectors",
            Rule.DURABLE,
            "results",
            "Database.AWriteReturnsOnlyOnceItsLogIsSynced",
        ),
        Bug(
            "report-counted-twice",
            "corruption",
            Rule.COUNTED_ONCE,
            "results",
            "VerdictTest.CountsEachGroupAgainstItsOwnTarget",
        ),
        Bug(
            "guest-counted-beside-its-home",
            "stand_ins_goodbye",
            Rule.COUNTED_ONCE,
            "results",
            "StandInsTest.AGuestCountsOnceInPlaceOfAnAbsence",
        ),
        Bug(
            "guest-overrules-a-late-decode",
            "stand_ins_late_at_home",
            Rule.DEADLINE,
            "results",
            "StandInsTest.ItMendsWhatItsHomeNeverBeganButNotWhatWasLateThere",
        ),
        Bug(
            "late-cohort-called-unplayed",
            "stand_ins_late_at_home",
            f"no {OVERRULED}",
            "host",
            "StandInPoolTest.APhoneThatWasBegunAndHasNoResultIsLateAndNotUnplayed",
        ),
        Bug(
            "overload-called-absence",
            "overload",
            Rule.ABSENCE,
            "host",
            "ReceiverPoolTest.APhoneThatALivingReceiverHasNotPlayedMissedAndIsPresent",
        ),
        Bug(
            "unchecked-datagram",
            "forgeries_come_first",
            Rule.STRANGERS,
            "net",
            "Datagram.DamagedForgedAndReflectedDatagramsAreRefusedAndDoNoHarm",
        ),
        Bug(
            "clock-by-lower-bound",
            "operator_dies",
            Rule.DEADLINE,
            "host",
            "AirGateTest.NoBlockBeginsWhileTheDoubtIsOverAQuarterOfTheLead",
        ),
        Bug(
            "doubt-costs-decoding",
            "operator_dies",
            WITHHELD,
            "host",
            "AirGateTest.HoweverTheBoundsMoveAPhoneHasNoLongerThanTheTimelineGivesIt",
        ),
        Bug(
            "brief-pause-excuses-slots",
            "small_faults_while_the_feed_fails",
            Rule.ABSENCE,
            "results",
            "MissingSlots.VoidAnAbsenceThatDoesNotExplainThem",
        ),
        Bug(
            "absent-from-silence",
            "small_faults_while_towers_are_dead",
            Rule.ABSENCE,
            "results",
            "MergeTest.AHostThatWasDownIsNotAbsentFromWhatWasOffAir",
        ),
        Bug(
            "claim-from-silence",
            "whole_blocks_away_while_towers_are_dead",
            Rule.ABSENCE,
            "results",
            "MissingSlots.AreOffAirWhateverAHostClaimsIfTheRecordsShowThatOneWasNotSent",
        ),
        Bug(
            "gone-although-heard",
            "replacement_finds_no_feed",
            Rule.ABSENCE,
            "host",
            "Losses.NorTheTimeInWhichASuccessorCannotReport",
        ),
        Bug(
            "dead-collectors-prove-a-cut",
            "feed_cut_with_all_collectors_out",
            Rule.ABSENCE,
            "results",
            "MissingSlots.OrUnlessATowerHeardACollectorThatTheHostAskedInVain",
        ),
        Bug(
            "neighbour-proves-a-cut",
            "feed_cut_with_a_collector_beside_a_tower",
            Rule.ABSENCE,
            "collector",
            "CollectorsApart.AreThoseOnOtherMachinesOrElseAll",
        ),
        Bug(
            "lost-reports-called-down",
            "failing_disks_cut_from_the_collectors",
            Rule.ABSENCE,
            "collector",
            "Collectors.AHostsRecordMovesOnWhileItsDiskHangs",
        ),
        Bug(
            "hanging-disk-believed",
            "failing_disks_cut_from_the_collectors",
            Rule.ABSENCE,
            "host",
            "HostTest.ItsParentLearnsHowFarItHasGot",
        ),
        Bug(
            "late-tower-never-skips",
            "towers_fall_behind",
            f"no {RETURNS}",
            "tower",
            "Pace.AStageOfAnySpeedSoonWorksOnlyOnWhatItCanAir",
        ),
        Bug(
            "one-plan-at-a-time",
            "slow_store",
            "outcomes changed: off_air",
            "tower",
            "Towers.CommitThePlansThatAreDueTogetherAtOnce",
        ),
        Bug(
            "damaged-ledger-kept",
            "ledger_bits_flip",
            Rule.RECOVERY,
            "store",
            "LedgerTest.OneChangedByteSetsItAsideAndCostsOneRecord",
        ),
        Bug(
            "next-run-deletes-plans",
            "two_runs",
            Rule.TRUE_LAYERS,
            "store",
            "StoreClientTest.AReplacedRunStaysWholeAndGetsNoMorePlans",
        ),
    )
}


def show_caught(bugs: list[Bug], program: Path, home: Path) -> bool:
    home.mkdir(parents=True)
    all_caught = True
    for bug in bugs:
        is_caught, found = bug.catch(plant(bug, program, home / bug.name), home / bug.name)
        if is_caught:
            print(f"caught {bug.name} by '{bug.objection}'. {found}", flush=True)
        else:
            print(f"MISSED {bug.name}:\n{found}", flush=True)
            all_caught = False
    return all_caught


def plant(bug: Bug, program: Path, home: Path) -> Path:
    """Makes the programs with the bug in `home`. `program` must lie in its build directory."""
    copy_programs(program.parent, home)
    link_in(bug, program.parent, PROGRAMS, home)
    return home / PROGRAMS[0]


def copy_programs(build: Path, home: Path) -> None:
    """A program looks for the others beside itself."""
    home.mkdir(exist_ok=True)
    for helper in (*PROGRAMS, RIVAL_SIMULATION, "etcd"):
        if (build / helper).exists():
            shutil.copy(build / helper, home)


def link_in(bug: Bug, build: Path, targets: Sequence[str], home: Path) -> None:
    """Makes the targets in `home`, with the one patched file ahead of the build's libraries."""
    # In a place of its own, so that ccache spares the fault tests the compiler's load.
    patched, planted = build / "planted" / f"{bug.name}.cpp", home / "patched.o"
    patched.parent.mkdir(exist_ok=True)
    draft = patched.with_suffix(f".{os.getpid()}")
    # A patch has no context, so it applies for as long as the line that it changes stands.
    options = ["--force", "--ignore-whitespace", "--quiet", f"--output={draft}"]
    subprocess.run(["patch", *options, REPOSITORY / bug.source, bug.patch], check=True)
    draft.replace(patched)

    steps = {name: _commands(build, name) for name in targets}
    compiling = next(c for each in steps.values() for c in each if c.endswith(f"/{bug.source}"))
    # A planted bug may leave a variable unused.
    _run(f"{compiling.partition(' -MD ')[0]} -w -o {planted} -c {patched}", build)
    for name, (*before, linking) in steps.items():
        if compiling in before:
            _run(linking.replace(f" -o {name} ", f" {planted} -o {home / Path(name).name} "), build)


def _commands(build: Path, target: str) -> list[str]:
    """All that make the target. The last links it."""
    command = ["ninja", "-C", str(build), "-t", "commands", target]
    return subprocess.check_output(command, text=True).splitlines()


def _run(command: str, build: Path) -> None:
    subprocess.run(command, shell=True, cwd=build, check=True)
