"""A trainer's log on a stalled disk, for which a named pipe without a reader's progress stands."""

import asyncio
import os
import threading

from lomara.agent.site.output import MAX_PENDING_BYTES, OutputRelay
from lomara.testing.waiting import wait_until_async

CONTENT = b"".join(b"%07d\n" % index for index in range(MAX_PENDING_BYTES))


async def test_stalled_log_blocks_only_the_trainer_and_loses_nothing(tmp_path):
    os.mkfifo(path := tmp_path / "trainer.log")
    is_resumed, output, logged = threading.Event(), bytearray(), bytearray()

    def read_log():
        with path.open("rb") as file:
            is_resumed.wait(30)  # The timeout only ends a test whose event loop is blocked.
            logged.extend(file.read())

    def write_output():
        with relay.writer:
            relay.writer.write(CONTENT)

    disk = threading.Thread(target=read_log)
    disk.start()
    relay = OutputRelay(path)
    relay.set_listener(output.extend)
    trainer = threading.Thread(target=write_output)
    trainer.start()

    await wait_until_async(lambda: len(output) >= MAX_PENDING_BYTES, timeout=60)
    await asyncio.sleep(0.2)
    stalled_size = len(output)
    is_resumed.set()
    for thread in (trainer, disk):
        await asyncio.to_thread(thread.join)

    assert stalled_size <= 3 * MAX_PENDING_BYTES < len(CONTENT)
    assert output == logged == CONTENT
