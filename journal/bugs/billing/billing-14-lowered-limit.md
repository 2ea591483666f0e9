# Lowering a limit blocked its key for over an hour

**Found.** An independent model tester used 900,000 of 1,000,000 tokens per minute, and lowered the limit to 10,000. `Retry-After` was 4,340 s.

**Cause.** What the old limit had permitted became a debt at the new rate.

**Fix.** A lowered limit takes over at most itself, and a real debt is scaled so that it lasts as long as before. The excess is remembered, and counts again if the limit rises.
Without that, two routers with different files would change the limit with each message, and forget the usage each time.

**Test.** `tests/router/auth/test_allowance.py` failed before.
