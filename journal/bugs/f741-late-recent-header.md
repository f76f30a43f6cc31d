# F741: an honest node lacks a recent header beside liars

`TestFalseRecentHeadersNeitherSpreadNorBlockTheTrueOnes` failed once at 8461873a: 9 of its 10 honest nodes had one of the headers after 48 s. It then passed 80 repeats, half of them with the earlier selection of slot peers, which a mesh of 20 nodes does not use.

No false header was accepted. Half of the nodes lie, so the likely cause is a node that drew only liars, or peers that lacked the header too, in each of its few attempts. It was not traced.
