package control

// OldestDecidingRules is the first version of the rules under which this program decides new steps. Under an earlier one it only replays the log.
const OldestDecidingRules = 6
