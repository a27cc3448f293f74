# KB16: One guest's crash fails all guests of its receiver

Status: open, with no case
Found by: a model's reading of e09af1e2.

Their homes' absences then become misses. A home's receiver that crashes fails all its phones too, since it may have written anything first.

A late guest also takes the place of an absence, and that is as it must be. To replay a guest that was late or crashed, and count one that was not, would make absence depend on how the decode went.
What could be gained is the guests that the receiver had yet to begin. Its own table is the only record of those, and cannot be trusted after a crash. No fix was tried. It can only lower a share.
