"""A box has more datasets than trainer processes, and an import outlasts a lease."""

import dataclasses

import pytest

from lomara.agent.site.policy import TrainerPolicy
from lomara.agent.site.pool import TrainerPool
from lomara.agent.site.programs import Program


@pytest.mark.parametrize(
    "datasets",
    [
        "aa",
        pytest.param(
            "ab", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7.346")
        ),
    ],
)
async def test_each_of_two_alternating_tasks_gets_a_loaded_process(tmp_path, datasets):
    (tmp_path / "trainer.py").write_text("def train(model, context): ...\n")
    program = Program("trainer", TrainerPolicy(entry="trainer", directory=str(tmp_path)))
    pool, trained_indexes = TrainerPool(tmp_path / "logs"), set()  # Its limit is one process.
    try:
        for task_index in (0, 1) * 3:
            task_program = dataclasses.replace(program, dataset_settings=datasets[task_index])
            process = await pool.acquire_process(task_program, 1.0, frozenset({"tenant"}))
            if process.is_loaded:  # Otherwise the lease expires during the import.
                process.request_count += 1
                trained_indexes.add(task_index)
            pool.release_process(process)
            await process.wait_until_loaded()
    finally:
        await pool.close()

    assert trained_indexes == {0, 1}
