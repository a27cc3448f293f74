# The tests of the whole program. Those of each part are added by layercast_part().

set(pytests ${CMAKE_CURRENT_BINARY_DIR}/pytests.cmake)
layercast_when_testing(pytest "
  set(ENV{PYTHONDONTWRITEBYTECODE} 1)
  execute_process(COMMAND /usr/bin/python3 [[${CMAKE_CURRENT_SOURCE_DIR}/scheduler/list_pytests.py]]
    [[${PROJECT_BINARY_DIR}]] [[${pytests}]] COMMAND_ERROR_IS_FATAL ANY)
  include([[${pytests}]])")

# With GFNI a receiver plays its phones one by one, and with the other kernels abreast.
layercast_test(receiver-abreast 2
  env LAYERCAST_KERNEL=portable $<TARGET_FILE:receiver_tests> --gtest_filter=Receiver.*)

add_executable(rival_simulation promises/rival_simulation.cpp)
set_target_properties(rival_simulation PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(rival_simulation PRIVATE layercast::simulation fmt::fmt)

pkg_check_modules(aom QUIET IMPORTED_TARGET aom)
if(aom_FOUND)
  add_executable(scalable_av1 cli/scalable_av1.cpp)
  set_target_properties(scalable_av1 PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  target_link_libraries(scalable_av1 PRIVATE PkgConfig::aom)
endif()

# tests/install builds this example as users do. Here it is declared for clang-tidy.
file(GLOB example CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/examples/multicast/*.cpp)
add_library(multicast_example OBJECT EXCLUDE_FROM_ALL ${example})
target_link_libraries(multicast_example PRIVATE Layercast::core)

add_subdirectory(fuzz)
