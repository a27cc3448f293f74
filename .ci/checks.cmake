# The usual tests and what CI checks beyond them, for CTest. It needs the builds of .ci/build.
cmake_policy(VERSION 3.25)
cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH root)
set(LAYERCAST_BUILD ${root}/build/checks)
include(${root}/tests/scheduler/Schedule.cmake)

# check(NAME CORES COMMAND...)
function(check name cores)
  add_test(${name} ${root}/tests/scheduler/on-own-cores env --chdir=${root} ${ARGN})
  schedule(${name} ${cores})
endfunction()

# unit_tests(BUILD FOLDER...)
macro(unit_tests build)
  foreach(top ${ARGN})
    file(GLOB_RECURSE programs ${root}/build/${build}/${top}/*_tests-schedule.cmake)
    list(TRANSFORM programs REPLACE "/[^/]+$" "")
    subdirs(${programs})
  endforeach()
endmacro()

subdirs(${root}/build)

check(lint 1 .ci/lint --no-tidy)
execute_process(COMMAND ${root}/.ci/tidy --list OUTPUT_VARIABLE sources COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCHALL "[^\n]+" sources "${sources}")
foreach(source ${sources})
  check(tidy:${source} 1 .ci/tidy ${source})
endforeach()

unit_tests(address src)
# The parts with threads or shared memory.
unit_tests(thread src/cluster src/study)
unit_tests(aarch64 src)
include(${root}/build/aarch64/src/core/core-is-pure-schedule.cmake)

foreach(build address thread)
  include(${root}/build/${build}/tests/receiver-abreast-schedule.cmake)
  file(REMOVE_RECURSE ${root}/build/${build}/rehearsal)
  check(${build}:rehearsal 6 ${root}/tests/scheduler/sanitized
    build/${build}/layercast run examples/kestrel-arena.toml --phones 40 --segments 5 --hosts 2 --force
    --set deadline_ms=5000 --set spread_ms=1350 --out build/${build}/rehearsal)
endforeach()

file(GLOB fuzzers RELATIVE ${root}/tests/fuzz ${root}/tests/fuzz/*_fuzzer.cpp)
list(TRANSFORM fuzzers REPLACE "_fuzzer.cpp" "")
foreach(fuzzer ${fuzzers})
  check(fuzz:${fuzzer} 1 .ci/fuzz ${fuzzer})
endforeach()

file(GLOB scenarios RELATIVE ${root} ${root}/tests/portability/*.toml)
foreach(scenario ${scenarios}
    examples/kestrel-arena.toml examples/long-fades.toml examples/measured-venue/venue.toml)
  check(aarch64:${scenario} 1 .ci/same-on-aarch64 ${scenario})
endforeach()
