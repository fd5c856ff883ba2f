"""OpenAI's `file` and `batch` objects."""

from typing import Any

from hearthline.router.batches import ids
from hearthline.router.batches.ids import BATCH_IDS, FILE_IDS, FileKind
from hearthline.router.batches.records import COMPLETION_WINDOW_S, Batch, FileRecord, Status


def render_file(file: FileRecord, metro: str) -> dict[str, Any]:
    created_at = ids.parse_created_at(file.key)
    return {
        "id": FILE_IDS.format_id(file.key, metro),
        "object": "file",
        "bytes": file.parts.size_bytes,
        "created_at": created_at,
        "expires_at": created_at + file.retention_s,
        "filename": file.filename,
        "purpose": ids.parse_file_kind(file.key).purpose,
        "status": "error" if file.is_damaged else "processed",
        "status_details": "The file's record is damaged." if file.is_damaged else None,
    }


def render_batch(batch: Batch, metro: str) -> dict[str, Any]:
    created_at, totals = ids.parse_created_at(batch.key), batch.totals
    file_ids = {k: FILE_IDS.format_id(key, metro) for k, key in batch.result_file_keys.items()}
    errors = [
        {"code": each.code, "message": each.message, "param": each.param, "line": each.line}
        for each in batch.errors
    ]
    return {
        "id": BATCH_IDS.format_id(batch.key, metro),
        "object": "batch",
        "endpoint": batch.endpoint,
        "model": batch.model,
        "errors": {"object": "list", "data": errors} if errors else None,
        "input_file_id": FILE_IDS.format_id(batch.input_file_key, metro),
        "completion_window": "24h",
        "status": batch.status,
        "output_file_id": file_ids.get(FileKind.OUTPUT),
        "error_file_id": file_ids.get(FileKind.ERRORS),
        "created_at": created_at,
        "expires_at": created_at + COMPLETION_WINDOW_S,
        **{f"{s}_at": batch.status_times.get(s) for s in Status if s is not Status.VALIDATING},
        "request_counts": {
            "total": batch.line_count,
            "completed": totals.completed_count,
            "failed": totals.failed_count,
        },
        "usage": {
            "input_tokens": totals.input_tokens,
            "input_tokens_details": {"cached_tokens": totals.cached_tokens},
            "output_tokens": totals.output_tokens,
            "output_tokens_details": {"reasoning_tokens": totals.reasoning_tokens},
            "total_tokens": totals.input_tokens + totals.output_tokens,
        },
        "metadata": batch.metadata,
    }
