from spotmesh.router.admission_pacer import AdmissionPacer


def count_refusals(pacer, started_at, duration_s, rate_per_s, send_wait_s):
    times = (started_at + index / rate_per_s for index in range(round(duration_s * rate_per_s)))
    return sum(not pacer.admit_request(now, send_wait_s) for now in times)


def test_any_rate_is_admitted_while_no_send_waits():
    assert count_refusals(AdmissionPacer(), 0, 1, rate_per_s=5000, send_wait_s=0.01) == 0


def test_a_burst_is_paced_while_sends_wait():
    pacer = AdmissionPacer()
    count_refusals(pacer, 0, 20, rate_per_s=100, send_wait_s=0)
    assert count_refusals(pacer, 20, 0.5, rate_per_s=2400, send_wait_s=0.05) > 600


def test_the_usual_rate_is_admitted_while_sends_wait_from_2_s_after_it_began():
    pacer = AdmissionPacer()
    count_refusals(pacer, 0, 2, rate_per_s=400, send_wait_s=0)
    assert count_refusals(pacer, 2, 60, rate_per_s=400, send_wait_s=0.2) == 0


def test_the_requests_that_arrived_during_a_stall_of_1_s_are_admitted():
    pacer = AdmissionPacer()
    count_refusals(pacer, 0, 20, rate_per_s=400, send_wait_s=0)
    assert all(pacer.admit_request(21, send_wait_s=1.0) for _ in range(400))
