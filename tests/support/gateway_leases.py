"""Leases of scripted boxes behind a gateway."""

import asyncio

from support.waiting import wait_until


async def start_leases(create_box, site, count):
    boxes = [await create_box(site, index) for index in range(count)]
    for box in boxes:
        await box.connect()
    for box in boxes:
        await box.start_lease()
    return boxes


async def wait_in_thread(condition):
    await asyncio.to_thread(wait_until, condition)
