# Forerunners on separate machines

## The question
One full machine pays for three forerunners, and so shows no gain from them. With 400 groups, three forerunners, three lanes, and the stablecoin's hosts on machines of their own: what rate does `peak` reach, which stage ends it, and what happens when the forerunners are gone?
One machine can't hold 1,200 hosts at that rate, or offer it.
