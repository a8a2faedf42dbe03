# 2.21 Bounded records gave wrong answers

Fixed. Found by the replay tester and the history tester, both models.

An acknowledged lease was answered `not_found`, and a delayed request undid a later one. In both, the absence of a record
counted as proof that nothing had happened. Each record now knows what it has dropped, and says so. The fixes and their
tests are in [K35](bug-K35-receipt-becomes-not-found.md) and [K36](bug-K36-request-too-old-to-judge.md).
