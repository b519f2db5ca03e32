"""The instances of the models that are checked, and for each guard one that goes wrong without it."""

from dataclasses import replace

from tests.model.tlc import Case

ROUND_INVARIANTS = (
    "I1_OneDecision I2_OnlyDecidedApplied I3_AgreedBase I4_OnlyMembers I5_TrueVerdicts "
    "I6_OneVectorAnId I7_OnlySubmitted I8_ExactMean I9_TwoCopies"
)
RECOVERY_INVARIANTS = "I3_OneStateAVersion P3_Gapless P4_CommitsLast C4_OnlyUntrainedStartsAfresh"
SALVAGE_INVARIANTS = "I20_WhatIsHeldIsKept"
AGREEMENT_INVARIANTS = "I3_NoWrongStateOnRecord I3_NothingWrongIsKept I20_ACopyLosesOneStep"
RETRAIN_INVARIANTS = (
    "C6_GoesWhereAsked C6_AbandonedIsKept C6_OnlyTheNewScript "
    "I13_FreshOnceInAHistory I13_ReplaysOnlyWhatIsUsed"
)
OFFER_INVARIANTS = (
    "I3_ARosterHasOneState I4_ARosterHasNoDead I5_OrphansAreToldTheTruth I7_AllOfAMeanIsSealed "
    "I8_ARosterIsWhatWasSummed"
)
STRIKE_INVARIANTS = "I9_OneCopyOnlyIfAlone I11_NotStruckTwice I18_NoRoundWaitsForThePaused"
ROUND_FAULTS = "diverge grad weights abandon reconnect cutoff replan restore takeover expel crash"
RECOVERY_FAULTS = "misstep corrupt restore takeover twice"


def a_round(
    trainers: str, faults: str = "", most: int = 1, versions: int = 1, pieces: int = 1, stagers: int = 2
) -> Case:
    """`trainers` has a letter for each: "ab|c" puts two on the first stager and one on the second."""
    first, _, second = trainers.partition("|")
    constants = {
        "Stagers": frozenset(range(1, stagers + 1)),
        "OnFirst": frozenset(first),
        "OnSecond": frozenset(second),
        "Pieces": frozenset(range(1, pieces + 1)),
        "MaxVersion": versions,
        "Faults": frozenset(faults.split()),
        "MaxFaults": most,
    }
    return Case("Round", {**constants, "Bug": "none"}, ROUND_INVARIANTS.split())


def a_retrain(versions: int, samples: int = 1) -> Case:
    constants = {"Samples": frozenset(range(1, samples + 1)), "MaxVersion": versions, "Bug": "none"}
    return Case("Retrain", constants, RETRAIN_INVARIANTS.split())


def a_recovery(replicas: int, versions: int, faults: str = "", most: int = 1, commits: int = 2) -> Case:
    constants = {
        "Replicas": frozenset(range(1, replicas + 1)),
        "MaxVersion": versions,
        "MaxCommits": commits,
        "Faults": frozenset(faults.split()),
        "MaxFaults": most,
    }
    return Case("Recovery", {**constants, "Bug": "none"}, RECOVERY_INVARIANTS.split())


def a_salvage(replicas: int, versions: int) -> Case:
    constants = {"Replicas": frozenset(range(1, replicas + 1)), "MaxVersion": versions, "Bug": "none"}
    return Case("Salvage", constants, SALVAGE_INVARIANTS.split())


def an_agreement(replicas: int, versions: int, places: str = "first second", first: int = 1) -> Case:
    """Replicas 1 and 2 are on one node, and 3 and 4 on another."""
    constants = {"Replicas": frozenset(range(first, first + replicas)), "Places": frozenset(places.split())}
    return Case(
        "Agreement", {**constants, "MaxVersion": versions, "Bug": "none"}, AGREEMENT_INVARIANTS.split()
    )


def a_split() -> Case:
    constants = {"Nodes": frozenset({1, 2}), "Faulty": 1, "Bug": "none"}
    return Case("Split", constants, ["I3_AFaultWinsOnlyUnopposed"])


def a_dispute() -> Case:
    invariants = ["I3_NoCommitBuildsOnAWrongStep", "I3_NoWrongStepIsCopied", "I20_OneAccidentUndoesNothing"]
    return Case("Dispute", {"MaxVersion": 4, "Room": 2, "Bug": "none"}, invariants)


def a_silence() -> Case:
    return Case("Silence", {"MaxHeartbeat": 3, "Bug": "none"}, ["I20_ASilentNodeLosesNothing"])


def some_receipts() -> Case:
    constants = {"MaxTerm": 2, "MaxFilings": 3, "Bug": "none"}
    return Case("Receipts", constants, ["I15_TheLedgerReadsTheSealedReceipt"])


def some_offers() -> Case:
    return Case(
        "Offers", {"Members": frozenset({1, 2}), "MaxTerm": 2, "Bug": "none"}, OFFER_INVARIANTS.split()
    )


def a_telling() -> Case:
    return Case("Telling", {"MaxVersion": 2, "MaxAttempt": 3, "Bug": "none"}, ["I5_ToldFirstIsTrue"])


def some_strikes(stagers: int, most: int) -> Case:
    constants = {"Stagers": frozenset(range(1, stagers + 1)), "MaxFaults": most, "Bug": "none"}
    return Case("Strikes", constants, STRIKE_INVARIANTS.split())


DAMAGE = an_agreement(2, 2, "base moments", first=2)

# The tests check these, and every instance in BUGS with its guard in place.
SMALL = {
    "two_rows": a_round("a|c", ROUND_FAULTS),
    "two_pieces": a_round("a", "replan", pieces=2, stagers=3),
    "corrected_model": a_recovery(1, 2, "correct takeover", 2, commits=1),
    "salvage": a_salvage(3, 2),
    "recovery": a_recovery(2, 2, RECOVERY_FAULTS),
    "replay": a_recovery(1, 3, "crash misstep restore", 2, commits=1),
    "agreement": an_agreement(3, 2),
    "damage": DAMAGE,
    "split": a_split(),
    "dispute": a_dispute(),
    "silence": a_silence(),
    "receipts": some_receipts(),
    "telling": a_telling(),
    "offers": some_offers(),
}

# These take up to several minutes each. journal/model-checking.md has their sizes.
LARGE = {
    "three_faults": a_round("a", ROUND_FAULTS, 3),
    "two_faults": a_round("a|c", ROUND_FAULTS, 2),
    "three_trainers": a_round("ab|c", ROUND_FAULTS),
    "two_versions": a_round("a|c", ROUND_FAULTS, versions=2),
    "grid": a_round("a|c", "replan", pieces=2, stagers=4),
    "long_correction": a_recovery(1, 3, f"{RECOVERY_FAULTS} correct", 2),
    "long_agreement": an_agreement(4, 3),
    "long_damage": an_agreement(3, 2, "base moments"),
    "long_salvage": a_salvage(4, 3),
    "long_recovery": a_recovery(2, 4, RECOVERY_FAULTS, 2, commits=3),
}

# By the guard that is removed: an instance that shows the need for it, and the invariant that then breaks.
BUGS = {
    "takes_a_stale_draft": (a_round("a", versions=2), "I3_AgreedBase"),
    "mixes_states": (a_round("ab", "diverge"), "I3_AgreedBase"),
    "amends_after_a_piece": (a_round("ab"), "I6_OneVectorAnId"),
    "amends_a_sealed_partial": (a_round("ab"), "I7_OnlySubmitted"),
    "skips_the_grad_check": (a_round("a", "grad"), "I7_OnlySubmitted"),
    "skips_the_weights_check": (a_round("a", "weights"), "I3_AgreedBase"),
    "seals_before_all_submit": (a_round("a"), "I7_OnlySubmitted"),
    "seals_a_withdrawn_partial": (a_round("ab", "cutoff"), "I8_ExactMean"),
    "sums_without_every_input": (a_round("ab"), "I8_ExactMean"),
    "reuses_a_row_sum": (a_round("a", "abandon replan", 2), "I8_ExactMean"),
    "keeps_the_mean_of_an_old_attempt": (a_round("a", "abandon replan", 2), "I8_ExactMean"),
    "numbers_attempts_without_term": (a_round("a", "abandon takeover", 2), "I8_ExactMean"),
    "plans_an_old_partial": (a_round("a", versions=2), "I3_AgreedBase"),
    "plans_while_deciding": (a_round("a", "replan"), "I9_TwoCopies"),
    "decides_an_open_partial": (a_round("a"), "I7_OnlySubmitted"),
    "decides_a_diverged_partial": (a_round("a", "diverge"), "I3_AgreedBase"),
    "decides_for_a_lost_stager": (a_round("a", "expel"), "I4_OnlyMembers"),
    "expels_while_deciding": (a_round("a", "expel"), "I4_OnlyMembers"),
    "decides_a_void_gradient": (a_round("a", "crash"), "I5_TrueVerdicts"),
    "answers_while_deciding": (a_round("a", "crash"), "I5_TrueVerdicts"),
    "asks_an_old_term": (a_round("a", "crash takeover", 2), "I5_TrueVerdicts"),
    "leaves_a_live_stager": (a_round("a", "crash takeover", 2), "I5_TrueVerdicts"),
    "forgets_a_returning_trainer": (a_round("a", "reconnect takeover", 2), "I5_TrueVerdicts"),
    "names_only_the_last_version": (a_round("a", "restore", versions=2), "I5_TrueVerdicts"),
    "counts_a_stager_and_its_row": (a_round("a"), "I9_TwoCopies"),
    "swaps_unfenced": (a_round("a", "takeover"), "I1_OneDecision"),
    "obeys_an_old_term": (a_round("a", "takeover"), "I9_TwoCopies"),
    "applies_any_mean": (a_round("a", "restore"), "I2_OnlyDecidedApplied"),
    "applies_before_the_decision": (a_round("a"), "I2_OnlyDecidedApplied"),
    "strikes_one_that_has_just_missed": (some_strikes(2, 2), "I11_NotStruckTwice"),
    "is_alone_on_a_relays_word": (some_strikes(2, 2), "I9_OneCopyOnlyIfAlone"),
    "keeps_the_silent_before_a_row_has_the_mean": (some_strikes(3, 2), "I18_NoRoundWaitsForThePaused"),
    "counts_on_the_row_of_the_silent": (some_strikes(3, 2), "I18_NoRoundWaitsForThePaused"),
    "counts_on_a_row_of_one": (some_strikes(3, 2), "I18_NoRoundWaitsForThePaused"),
    "applies_out_of_turn": (a_recovery(2, 3, "restore"), "P3_Gapless"),
    "loads_an_older_version": (a_recovery(2, 1), "P3_Gapless"),
    "applies_to_another_state": (a_recovery(2, 2, "misstep"), "I3_OneStateAVersion"),
    "replays_from_another_version": (a_recovery(1, 1, "crash"), "I3_OneStateAVersion"),
    "replays_behind_what_it_held": (a_recovery(1, 1, "crash"), "P3_Gapless"),
    "applies_unchecked": (a_recovery(1, 1, "corrupt"), "I3_OneStateAVersion"),
    "donates_unchecked": (a_recovery(1, 1, "corrupt"), "I3_OneStateAVersion"),
    "donates_off_the_record": (a_recovery(2, 1, "misstep"), "I3_OneStateAVersion"),
    "votes_twice": (a_recovery(2, 2, "misstep twice", 2), "I3_OneStateAVersion"),
    "votes_over_the_record": (
        a_recovery(2, 2, "misstep twice takeover", 3, commits=0),
        "I3_OneStateAVersion",
    ),
    "starts_a_trained_run_afresh": (a_recovery(1, 2, "correct"), "C4_OnlyUntrainedStartsAfresh"),
    "starts_afresh_while_deciding": (a_recovery(1, 2, "correct"), "C4_OnlyUntrainedStartsAfresh"),
    "plans_while_starting_afresh": (a_recovery(1, 2, "correct"), "C4_OnlyUntrainedStartsAfresh"),
    "starts_afresh_under_an_old_number": (a_recovery(1, 2, "correct", 2, commits=0), "P4_CommitsLast"),
    "restores_before_the_lookup": (a_salvage(2, 2), "I20_WhatIsHeldIsKept"),
    "restores_past_a_laggard": (a_salvage(2, 2), "I20_WhatIsHeldIsKept"),
    "restores_past_a_busy_trainer": (a_salvage(2, 2), "I20_WhatIsHeldIsKept"),
    "restores_past_a_woken_node": (a_salvage(2, 2), "I20_WhatIsHeldIsKept"),
    "commits_one_copy": (a_recovery(1, 1), "P4_CommitsLast"),
    "commits_an_older_version": (a_recovery(2, 2), "P4_CommitsLast"),
    "commits_an_undone_version": (a_recovery(1, 3, "restore"), "P4_CommitsLast"),
    "commits_while_restoring": (a_recovery(1, 2, "restore"), "P4_CommitsLast"),
    "judges_a_snapshot_once": (a_recovery(1, 2, "restore"), "P4_CommitsLast"),
    "restores_past_a_commit": (a_recovery(1, 2, "restore"), "P4_CommitsLast"),
    "commits_unfenced": (a_recovery(1, 2, "takeover"), "P4_CommitsLast"),
    "takes_an_earlier_offers_weights": (a_retrain(5), "C6_GoesWhereAsked"),
    "abandons_what_is_unsaved": (a_retrain(5), "C6_AbandonedIsKept"),
    "thins_the_abandoned": (a_retrain(5), "C6_AbandonedIsKept"),
    "keeps_the_old_trainers": (a_retrain(5), "C6_OnlyTheNewScript"),
    "forgets_what_came_back": (a_retrain(5), "I13_FreshOnceInAHistory"),
    "replays_what_was_undone": (a_retrain(5), "I13_ReplaysOnlyWhatIsUsed"),
    "trusts_one_computation": (an_agreement(3, 2), "I3_NoWrongStateOnRecord"),
    "trusts_one_node": (an_agreement(3, 2), "I3_NoWrongStateOnRecord"),
    "ignores_a_second_result": (an_agreement(3, 2), "I3_NoWrongStateOnRecord"),
    "counts_a_snapshot_as_a_vote": (an_agreement(3, 2), "I3_NoWrongStateOnRecord"),
    "steps_from_an_outvoted_state": (an_agreement(3, 2), "I3_NothingWrongIsKept"),
    "keeps_no_copy": (an_agreement(3, 2), "I20_ACopyLosesOneStep"),
    "restores_past_a_copy": (an_agreement(3, 2), "I20_ACopyLosesOneStep"),
    "repeats_from_an_unchecked_copy": (DAMAGE, "I3_NoWrongStateOnRecord"),
    "saves_unread_moments": (DAMAGE, "I3_NothingWrongIsKept"),
    "copies_unread_moments": (DAMAGE, "I3_NothingWrongIsKept"),
    "trusts_the_first_to_repeat": (a_split(), "I3_AFaultWinsOnlyUnopposed"),
    "commits_before_the_peer": (a_dispute(), "I3_NoCommitBuildsOnAWrongStep"),
    "commits_what_is_disputed": (a_dispute(), "I3_NoCommitBuildsOnAWrongStep"),
    "outruns_the_log": (a_dispute(), "I3_NoCommitBuildsOnAWrongStep"),
    "skips_an_unchecked_step": (a_dispute(), "I3_NoCommitBuildsOnAWrongStep"),
    "donates_before_the_peer": (a_dispute(), "I3_NoWrongStepIsCopied"),
    "forgets_the_donor": (a_silence(), "I20_ASilentNodeLosesNothing"),
    "overlooks_a_fetch": (a_silence(), "I20_ASilentNodeLosesNothing"),
    "goes_by_the_id": (some_receipts(), "I15_TheLedgerReadsTheSealedReceipt"),
    "files_over_a_proposal": (some_receipts(), "I15_TheLedgerReadsTheSealedReceipt"),
    "decides_before_the_segment": (some_receipts(), "I15_TheLedgerReadsTheSealedReceipt"),
    "takes_a_mixed_offer_whole": (some_offers(), "I3_ARosterHasOneState"),
    "takes_an_offer_with_the_dead": (some_offers(), "I4_ARosterHasNoDead"),
    "takes_an_offer_with_a_void_gradient": (some_offers(), "I5_OrphansAreToldTheTruth"),
    "leaves_the_rosters_shut": (some_offers(), "I5_OrphansAreToldTheTruth"),
    "decides_an_open_offer": (some_offers(), "I7_AllOfAMeanIsSealed"),
    "names_more_than_the_plan": (some_offers(), "I8_ARosterIsWhatWasSummed"),
    "copies_another_plan": (a_telling(), "I5_ToldFirstIsTrue"),
    "drops_earlier_verdicts": (a_telling(), "I5_ToldFirstIsTrue"),
    "broadcasts_before_the_books": (a_telling(), "I5_ToldFirstIsTrue"),
    "a_joiner_seconds": (a_dispute(), "I3_NoCommitBuildsOnAWrongStep"),
    "disputes_on_one_computation": (a_dispute(), "I20_OneAccidentUndoesNothing"),
    "forgets_a_split": (a_split(), "I3_AFaultWinsOnlyUnopposed"),
    "skips_the_roll_call": (a_split(), "I3_AFaultWinsOnlyUnopposed"),
    "drops_ballots_with_their_stager": (a_split(), "I3_AFaultWinsOnlyUnopposed"),
}


def planted(bug: str) -> Case:
    case, invariant = BUGS[bug]
    return replace(case, constants={**case.constants, "Bug": bug}, invariants=[invariant])
