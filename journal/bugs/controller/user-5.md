# `rollout --wait` waited two hours for a suspended rollout

It tested only for completion. It now exits with 1, and prints the warning, once status says that this revision's rollout is suspended.
