# Registers tests with CTest, which gives each cores of its own: see tests/scheduler/Schedule.cmake.

set(scheduler ${PROJECT_SOURCE_DIR}/tests/scheduler)
set(test_launcher ${scheduler}/on-own-cores)

# One CTest runs the tests of several builds, so their names must differ.
if(LAYERCAST_SANITIZE)
  list(APPEND test_launcher ${scheduler}/sanitized)
  string(REGEX REPLACE ",.*" "" first_sanitizer ${LAYERCAST_SANITIZE})
  set(test_prefix ${first_sanitizer}:)
elseif(CMAKE_CROSSCOMPILING)
  set(test_prefix ${CMAKE_SYSTEM_PROCESSOR}:)
endif()

# Has CTest run `code` as it starts, after the code that was registered before.
function(layercast_when_testing name code)
  set(file ${CMAKE_CURRENT_BINARY_DIR}/${name}-schedule.cmake)
  file(GENERATE OUTPUT ${file} CONTENT
    "set(LAYERCAST_BUILD [[${PROJECT_BINARY_DIR}]])\ninclude([[${scheduler}/Schedule.cmake]])\n${code}\n")
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${file})
endfunction()

# layercast_test(NAME CORES COMMAND...)
function(layercast_test name cores)
  string(JOIN "]] [[" command ${test_launcher} ${ARGN})
  layercast_when_testing(${name}
    "add_test(${test_prefix}${name} [[${command}]])\nschedule(${test_prefix}${name} ${cores})")
endfunction()

# Each test of this program, which tests the part in src/FOLDER.
function(layercast_register_unit_tests program folder)
  # CMake 3.25 has no other way to put a command before a test that it discovers.
  set_property(TARGET ${program} PROPERTY CROSSCOMPILING_EMULATOR
    ${test_launcher} ${CMAKE_CROSSCOMPILING_EMULATOR})
  gtest_discover_tests(${program} TEST_PREFIX "${test_prefix}" NO_PRETTY_VALUES NO_PRETTY_TYPES
    DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  layercast_when_testing(${program} "schedule_unit_tests(${folder} \${${program}_TESTS})")
endfunction()
