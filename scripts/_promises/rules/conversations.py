"""docs/api.md: a conversation has each completed turn once, and a delete erases every copy."""

import itertools
import math
from collections import Counter

from msgspec.structs import replace

from _promises.deployment import CONVERSATION_TENANT
from _promises.record import Call

from . import billing, outcomes
from .common import build_expected_text, find_deletion_times

BYTES_PER_TOKEN = 4
TURN_CHECKS = (
    outcomes.check_outcome,
    outcomes.check_retention,
    outcomes.check_text,
    outcomes.check_erasure,
    outcomes.check_duplicates,
)


def check_conversations(verdicts, evidence):
    conversations = evidence.record.accounts.conversations
    for conversation in conversations:
        check_reads(verdicts, evidence, conversation)
        for addition in conversation.additions:
            check_stored_text(verdicts, evidence, conversation, addition)
            if addition.turn:
                check_turn(verdicts, evidence, conversation, addition)
                check_prompt(verdicts, evidence, conversation, addition)
    check_unknown_bills(verdicts, evidence, conversations)


def get_start_time(addition):
    return (addition.turn.calls if addition.turn else addition.creations)[0].start


def get_confirmation_time(addition):
    if addition.turn:
        return min((call.end for call in addition.turn.list_completions()), default=math.inf)
    return min((each.end for each in addition.creations if each.status == 200), default=math.inf)


def find_removal_times(conversation, addition):
    """Return when the first delete that covers `addition` started, and when one was confirmed."""
    times = map(find_deletion_times, (conversation.deletions, addition.deletions))
    return tuple(map(min, zip(*times, strict=True)))


def is_refused(addition):
    """Return whether the client knows that `addition` must not be appended."""
    if not (turn := addition.turn):
        return False
    if turn.get_outcome():
        return turn.get_outcome() != "completed"
    return not turn.key and not turn.get_id() and turn.calls[0].status >= 400


def list_answers(evidence, turn):
    """Return the texts that may follow the input of `turn`."""
    if completions := turn.list_completions():
        return [completions[0].text]
    generations = evidence.generations[turn.prompt_tokens]
    return [build_expected_text(each.name, turn.output_tokens) for each in generations]


def list_texts(read):
    return ["".join(part["text"] for part in item["content"]) for item in read.body["data"]]


def check_reads(verdicts, evidence, conversation):
    for read in conversation.foreign_reads:
        verdicts.check_rule("P5 foreign conversation", read.status in (0, 404, 503), read)
    started_at, confirmed_at = find_deletion_times(conversation.deletions)
    for read in conversation.reads:
        allowed = (
            [0, 429, 503] + [200] * (read.start < confirmed_at) + [404] * (read.end > started_at)
        )
        verdicts.check_rule("conversation exists until its delete", read.status in allowed, read)
    reads = [read for read in conversation.reads if read.status == 200]
    for read in reads:
        check_items(verdicts, evidence, conversation, read)
    for first, second in itertools.combinations(map(list_texts, reads), 2):
        is_stable = [each for each in first if each in second] == [
            each for each in second if each in first
        ]
        verdicts.check_rule("items keep their order", is_stable, conversation.id)


def check_items(verdicts, evidence, conversation, read):
    texts, known_texts = list_texts(read), []
    for addition in conversation.additions:
        label = conversation.id, addition.text, f"read at {read.start:.2f}"
        started_at, removed_at = find_removal_times(conversation, addition)
        count = texts.count(addition.text)
        if read.start > removed_at:
            verdicts.check_rule("deleted item is gone", not count, *label)
        elif is_refused(addition):
            verdicts.check_rule("refused turn is absent", not count, *label)
        elif get_confirmation_time(addition) < read.start and read.end < started_at:
            verdicts.check_rule("confirmed item is present once", count == 1, *label, count)
        if not count:
            continue
        index = texts.index(addition.text)
        known_texts.append(addition.text)
        if turn := addition.turn:
            known_texts += (answer := texts[index + 1 : index + 2])
            has_answer = answer and answer[0] in list_answers(evidence, turn)
            verdicts.check_rule("turn has its answer", has_answer, *label, answer)
        later_texts = [
            other.text
            for other in conversation.additions
            if get_start_time(other) > get_confirmation_time(addition)
        ]
        verdicts.check_rule("items are in order", not set(later_texts) & set(texts[:index]), *label)
    verdicts.check_rule(
        "conversation has no other item", Counter(texts) == Counter(known_texts), conversation.id
    )


def is_whole(call):
    return call.outcome or not (call.error_code or call.transport_error)


def check_turn(verdicts, evidence, conversation, addition):
    """Apply P1, P2 and the billing rule, with each delete of its text as a call of the turn."""
    turn, (started_at, confirmed_at) = addition.turn, find_removal_times(conversation, addition)
    for call in turn.calls:
        verdicts.check_rule("no internal error", call.status != 500, conversation.id, call)
        if call.error_code == "conversation_not_found":
            verdicts.check_rule("conversation exists until its delete", call.end > started_at, call)
    if not turn.get_id() or outcomes.check_restored_request(verdicts, evidence, turn):
        return
    calls = [call for call in turn.calls if call.error_code != "conversation_not_found"]
    if started_at < math.inf:
        calls.append(Call("delete", "", started_at, end=confirmed_at, status=200))
    for check in TURN_CHECKS:
        check(verdicts, evidence, replace(turn, calls=calls))
    # If the system has broken every call, the bill stays open until a delivery or the retention.
    is_delivered = any(call.outcome or call.status == 200 for call in turn.calls if is_whole(call))
    is_appended = any(addition.text in str(read.body) for read in conversation.reads)
    if evidence.usage[turn.get_id()] or is_delivered or is_appended:
        billing.check_bill(verdicts, evidence, turn)


def check_prompt(verdicts, evidence, conversation, addition):
    """The engine gets each input and answer that was confirmed before the turn, and none twice."""
    if not (completions := addition.turn.list_completions()):
        return
    start, end = get_start_time(addition), completions[0].end
    minimum_bytes = maximum_bytes = len(addition.text)
    for other in conversation.additions:
        started_at, removed_at = find_removal_times(conversation, other)
        if other is addition or is_refused(other) or removed_at < start:
            continue
        answers = list_answers(evidence, other.turn) if other.turn else []
        size_bytes = len(other.text) + max(map(len, answers), default=0)
        maximum_bytes += size_bytes * (get_start_time(other) < end)
        minimum_bytes += size_bytes * (get_confirmation_time(other) < start and end < started_at)
    bounds = minimum_bytes // BYTES_PER_TOKEN, maximum_bytes // BYTES_PER_TOKEN
    prompt_tokens = completions[0].usage[0]
    verdicts.check_rule(
        "turn sees its history",
        bounds[0] <= prompt_tokens <= bounds[1],
        addition.turn.get_id(),
        f"{prompt_tokens=} {bounds=}",
    )


def check_stored_text(verdicts, evidence, conversation, addition):
    turn, names = addition.turn, {addition.text.partition(".")[0]}
    label, stored_runs = (conversation.id, addition.text), evidence.record.stored_runs
    started_at, removed_at = find_removal_times(conversation, addition)
    if started_at == math.inf and get_confirmation_time(addition) < math.inf:
        verdicts.check_rule("store has the conversation's text", names <= stored_runs, *label)
    elif removed_at < math.inf:
        names |= {each.name for each in evidence.generations[turn.prompt_tokens]} if turn else set()
        verdicts.check_rule("deleted item is erased", not names & stored_runs, *label)


def check_unknown_bills(verdicts, evidence, conversations):
    """A turn whose client has no ID is billed only if it has lost its reply, or was appended."""
    turns = [
        (conversation, addition)
        for conversation in conversations
        for addition in conversation.additions
        if addition.turn
    ]
    known_ids = {addition.turn.get_id() for _, addition in turns}
    unanswered = Counter(
        prompt_tokens
        for _, addition in turns
        if not addition.turn.get_id() and not is_refused(addition)
        for prompt_tokens in {
            each.prompt_tokens for each in evidence.generations[addition.turn.prompt_tokens]
        }
    )
    for row in evidence.list_usage_rows(CONVERSATION_TENANT):
        if row["request_id"] not in known_ids and row["prompt_tokens"]:
            unanswered[row["prompt_tokens"]] -= 1
            verdicts.check_rule("refusal is not billed", unanswered[row["prompt_tokens"]] >= 0, row)
