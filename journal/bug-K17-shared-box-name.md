# K17 Two boxes or gateways with one identity disconnect each other

Open. Recorded by the developers, who are models.

A copied state directory, or simultaneous enrolment, gives two machines one name, and each connection displaces the other. See first-use.md.

No fix has been attempted, and it has no test yet.
