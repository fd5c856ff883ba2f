"""The promises, as rules over a run's evidence. Each exception is a condition from the docs."""

from . import accounts, admission, batches, billing, conversations, outcomes, power

RUN_CHECKS = (
    power.check_leases,
    power.check_graceful_stops,
    admission.check_crashes,
    billing.check_unknown_bills,
    outcomes.check_stored_text,
)
ACCOUNT_CHECKS = (
    accounts.check_costs,
    accounts.check_totals,
    accounts.check_usage_queries,
    accounts.check_payouts,
    accounts.check_rate_limit,
    accounts.check_spend_limit,
    accounts.check_keys,
    batches.check_batches,
    conversations.check_conversations,
)
REQUEST_CHECKS = (
    admission.check_admission,
    admission.check_deadline,
    admission.check_availability,
    admission.check_replies,
)
OUTCOME_CHECKS = (
    outcomes.check_outcome,
    outcomes.check_retention,
    outcomes.check_text,
    outcomes.check_erasure,
    outcomes.check_duplicates,
    outcomes.check_moves,
    billing.check_closed_stream,
    billing.check_bill,
)


def apply_rules(verdicts, evidence):
    record = evidence.record
    verdicts.check_rule("processes run and recover", not record.failures, *record.failures)
    for expectation in record.expectations:
        verdicts.check_rule(*expectation)
    for check in RUN_CHECKS + (ACCOUNT_CHECKS if record.accounts else ()):
        check(verdicts, evidence)
    for request in record.requests:
        for check in REQUEST_CHECKS:
            check(verdicts, evidence, request)
        if request.get_id() and not outcomes.check_restored_request(verdicts, evidence, request):
            for check in OUTCOME_CHECKS:
                check(verdicts, evidence, request)
