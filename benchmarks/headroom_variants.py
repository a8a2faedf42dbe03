"""The `headroom` workload with any number of tasks and sites."""

from msgspec.structs import replace

from lomara.simulation.workload import Scale, load_workload

CONSORTIUM_TASK_COUNT = 14


def create_headroom_workload(scale: Scale, task_count: int, site_count: int):
    """Repeat the consortium's tasks and tenants, with min_updates in proportion to their boxes."""
    workload, unscaled_tasks = load_workload("headroom", scale), load_workload("headroom").tasks
    minimum_factor = scale.fleet_scale * len(unscaled_tasks) / task_count
    templates = {tenant.name: tenant for tenant in workload.tenants}
    tasks, tenants = [], {}
    for index in range(task_count):
        copy_index, template_index = divmod(index, CONSORTIUM_TASK_COUNT)
        task = workload.tasks[template_index]
        name, tenant = (f"{x.removesuffix('-0')}-{copy_index}" for x in (task.name, task.tenant))
        tenants[tenant] = replace(templates[task.tenant], name=tenant)
        min_updates = max(1, round(unscaled_tasks[template_index].min_updates * minimum_factor))
        tasks.append(replace(task, name=name, tenant=tenant, min_updates=min_updates))
    fleet = replace(workload.fleet, site_count=site_count)
    return replace(workload, fleet=fleet, tasks=tuple(tasks), tenants=tuple(tenants.values()))
