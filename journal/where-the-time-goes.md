# Where the time goes

## The question
The merged build has never run on separate machines, and the earlier runs saved no metrics, so they could not say what had stopped them.
At full size, where does a transaction's wait go below the ceiling, which stage ends first, and are the machines busy or waiting? One machine can't hold 1,200 hosts at that rate.
