# X3: A host sets the towers' clock, and the run goes off air

Status: fixed
Found by: an independent tester of misuse and odd input, who is a model.

## How it showed

One unasked answer about the time, 1,000 s ahead, put both towers past the run's end.

## Cause

Any answer on any link was learnt, and one that was ahead replaced the bounds.

## Fix

A link takes only the answer to a question of its own. A child's answer can start or narrow a clock, and never move one.

That alone left a hole: a host could claim to know the time before the operator had set it, and so start the towers'
clocks. So a child is asked only when no peer with a vote has had the time for 0.6 s, and the operator now announces
itself before it has set the time. A clock that rests on a child gives way to the first peer with a vote. A restarted tower
that has no other source takes the median of its children's answers. A host is still believed if it is one of only two there, and by a relay on the
operator's own machine before air time.

A time that a tower or the operator had signed would not do. It is behind by however long the tower was down, and only the hosts know that span.

## Cost

A restarted tower that has only hosts to ask gets the time about 1 s later.

## Test

`tests/cases`, case X3. `FeedLinkTest.OnlyTheAnswerToItsOwnQuestionTellsTheTime`,
`FeedLinkTest.AChildIsAskedTheTimeOnlyOnceTheOperatorIsGone` and `Vote.AChildMayStartAClockAndNeverMoveOne`.

`FeedLinkTest.ATowerWithOnlyHostsToAskFollowsMostOfThemWhoeverAnswersFirst` checks the median.
