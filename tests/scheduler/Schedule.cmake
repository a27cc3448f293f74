# CTest reads this as it starts. Each core that it may use becomes a resource, and each test gets the
# cores that it declares for itself alone. See docs/internals/testing.md.
if(COMMAND schedule)
  return()
endif()
cmake_policy(VERSION 3.25)

function(read_allowed_cores result)
  file(STRINGS /proc/self/status allowed REGEX "^Cpus_allowed_list:")
  string(REGEX MATCHALL "[0-9]+(-[0-9]+)?" ranges "${allowed}")
  foreach(range ${ranges})
    string(REGEX MATCH "^[0-9]+" first ${range})
    string(REGEX MATCH "[0-9]+$" last ${range})
    foreach(core RANGE ${first} ${last})
      list(APPEND found ${core})
    endforeach()
  endforeach()
  set(${result} ${found} PARENT_SCOPE)
endfunction()

if(NOT DEFINED test_cores)
  read_allowed_cores(test_cores)
endif()
list(LENGTH test_cores test_core_count)
if(test_core_count GREATER_EQUAL 8)
  # It is the witness's. In a queue with no fault test, the tests with no clock share it instead.
  list(POP_FRONT test_cores spare_core)
  list(LENGTH test_cores test_core_count)
  if(NOT DEFINED ENV{LAYERCAST_SHARE_SPARE_CORE})
    set(ENV{LAYERCAST_WITNESS_CORES} ${spare_core})
    unset(spare_core)
  endif()
endif()

list(TRANSFORM test_cores REPLACE ".+" [[{"id": "\0"}]] OUTPUT_VARIABLE resources)
list(JOIN resources ", " resources)
set(CTEST_RESOURCE_SPEC_FILE ${LAYERCAST_BUILD}/Testing/cores.json)
file(WRITE ${CTEST_RESOURCE_SPEC_FILE}
  "{\"version\": {\"major\": 1, \"minor\": 0}, \"local\": [{\"cores\": [${resources}]}]}\n")

file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/seconds.txt lines REGEX "^[0-9]")
foreach(line ${lines})
  string(REGEX MATCH "^([0-9]+) (.*)" line ${line})
  set(seconds_of_${CMAKE_MATCH_2} ${CMAKE_MATCH_1})
endforeach()

# schedule(TEST CORES [LABEL...])
#
# Those that hold the most core-seconds go first. A test with the label `faults` gets all its cores or
# does not run. Any other makes do with what the machine has. A test with the label `no_clock` seldom
# keeps its last core busy, so that one is the spare core wherever it is shared.
function(schedule test cores)
  string(MAKE_C_IDENTIFIER "${test}" key)
  set(environment LAYERCAST_TEST=${key})
  if(DEFINED spare_core AND cores GREATER 1 AND "no_clock" IN_LIST ARGN)
    math(EXPR cores "${cores} - 1")
    list(APPEND environment LAYERCAST_SHARED_CORE=${spare_core})
  endif()
  if(cores GREATER test_core_count AND NOT "faults" IN_LIST ARGN)
    set(cores ${test_core_count})
  endif()
  # A new fault test is seldom quick, and must not start last.
  if("faults" IN_LIST ARGN AND NOT DEFINED seconds_of_${key})
    set(seconds_of_${key} 30)
  endif()
  math(EXPR cost "${cores} * (${seconds_of_${key}} + 1)")
  # These load their cores as far as `run` measures that they can bear. Two would slow each other
  # through the caches that cores share. They take turns, so they must start first.
  if("cases" IN_LIST ARGN AND cores GREATER_EQUAL 6)
    set_tests_properties("${test}" PROPERTIES RESOURCE_LOCK full_load)
    math(EXPR cost "${cost} + 100000")
  endif()
  # CTest gives each core that comes free to a smaller test, so a wide one that waits starts last.
  if(cores GREATER 6)
    math(EXPR cost "${cost} + 10000")
  endif()
  if("alone" IN_LIST ARGN)
    set_tests_properties("${test}" PROPERTIES RUN_SERIAL ON)
    math(EXPR cost "${cost} + 200000")
  endif()
  # The limit only ends a test that hangs.
  set_tests_properties("${test}" PROPERTIES RESOURCE_GROUPS ${cores},cores:1 PROCESSORS ${cores}
    COST ${cost} LABELS "${ARGN}" TIMEOUT 1800 ENVIRONMENT "${environment}")
endfunction()

# The planner's tests that take minutes under a sanitizer.
set(longest_plans "SlowMotley|ShedsNoMoreAndGuardsNoLess|GivesLargeCrowdsOfAnySize")
string(JOIN "|" long_plans "Audit/(Motley|Peaky|EachSegment)" Peaks/Match Budget/Example
  Budget/AgainstPlainSearch FasterCodesCostNoBudget EveryRemedyForARefusal LayersNeedLessThanSimulcast
  TheBaseGoesRobustly ProtectingTheGroupNeverNeedsMore CostsNoMoreBitrate ARefusalOnOneLongOutage)

# Outside the core, these suites have one thread and no real clock.
string(JOIN "|" unclocked Excuses Losses ClockEstimate Vote Leaps FeedSchedule FeedMessage Inventory
  Pace Timetable Dispute Grid Replay "StandIn[A-Za-z]*")

# The tests of the part in src/FOLDER.
function(schedule_unit_tests folder)
  cmake_path(GET folder FILENAME part)
  set(labels ${part})
  if(folder MATCHES "^(core|study)/")
    list(APPEND labels no_clock)
  endif()
  foreach(test IN LISTS ARGN)
    # Emulated, each would take up to a quarter of an hour. CI compares the plans themselves.
    if(test MATCHES "^aarch64:.*(${longest_plans}|${long_plans})")
      set_tests_properties("${test}" PROPERTIES DISABLED ON)
      continue()
    elseif(test MATCHES "^address:.*(${longest_plans}|${long_plans})")
      # Their threads would fight over the fuzzers' edge counters, and take longer than one.
      set(cores 1)
    elseif(test MATCHES "${longest_plans}")
      set(cores 4)
    elseif(test MATCHES "(^|:)(${unclocked})[.]")
      set(cores 1)
    elseif(part MATCHES "^(tower|host)$" OR test MATCHES "StormTest|OnAnyThread|ComeAtOnce")
      set(cores 3)
    elseif(folder MATCHES "^(cluster|os|study|web)" OR test MATCHES "${long_plans}")
      set(cores 2)
    else()
      set(cores 1)
    endif()
    schedule("${test}" ${cores} ${labels})
  endforeach()
endfunction()
