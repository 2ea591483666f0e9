"""Puts a fleet into the state that minutes of traffic would leave, in a fraction of their CPU time."""

import random

HISTORY_S = 300.0
"""About as long as the engines of the scenarios with conversations keep a prompt."""
RESTART_S = 2.0
"""The streams that were running start again within this time, at the tokens that they had reached."""


def replay_history(fleet, clients):
    """Cache the last turn of each conversation before HISTORY_S, and start the streams that run then."""
    tokens_per_s, last_arrivals, running_calls = fleet.scenario.replica.tokens_per_s, {}, []
    segment_ids = [
        next((each.segment_id for each in turn.segments if not each.is_shared), "")
        for turn in clients.turns or ()
    ]
    for arrival in clients.arrivals:
        if arrival.due_s >= HISTORY_S:
            break
        if segment_ids:
            conversation = arrival.user, segment_ids[arrival.row]
            last_arrivals.pop(conversation, None)
            last_arrivals[conversation] = arrival
        done_count = 1 + int((HISTORY_S - RESTART_S / 2 - arrival.due_s) * tokens_per_s)
        if done_count < (arrival.hang_up_tokens or arrival.output_tokens):
            running_calls.append(call := clients.create_call(arrival))
            call.skipped_count = max(1, done_count)
            if not segment_ids:
                # Its prefill is over, and nothing will reuse its prompt.
                call.arrival = arrival._replace(prompt_tokens=1)
                call.segments = [(arrival.seed, 1)]
    if segment_ids:
        _cache_conversations(fleet, clients, last_arrivals.values())
    else:
        for worker in fleet.workers:
            while worker.dispatcher.balancer.keys.has_reuse:
                worker.dispatcher.balancer.assign_key(clients.prompts.create_request(running_calls[0]))
    fleet.loop.run_until(HISTORY_S - RESTART_S)
    for call in running_calls:
        fleet.loop.call_later(random.uniform(0, RESTART_S), clients.send_call, call)


def _cache_conversations(fleet, clients, arrivals):
    balancers = [workers[0].dispatcher.balancer for workers in fleet.routers]
    shares = [
        [each for each in fleet.machines if each.entry.slot_id in balancer._cell.plan.share_slot_ids]
        for balancer in balancers
    ]
    counts = dict.fromkeys(fleet.machines, 0)
    for arrival in arrivals:
        machine = min(random.choices(shares[arrival.router_index], k=2), key=counts.get)
        counts[machine] += 1
        call, capacity = clients.create_call(arrival), machine.replica.capacity
        request = clients.prompts.create_request(call)
        machine.engine.cache.add_prompt(call.segments)
        clients.prompts.index_request(capacity.index, request)
        if key := balancers[arrival.router_index].keys.choose_key(request):
            capacity.conversations.record_use(key, is_known=False)
