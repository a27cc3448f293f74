layercast_part(planner USES layercast::scenario TESTS_USE layercast::phone)
# Square roots can then be taken in vectors. They are correctly rounded either way.
target_compile_options(layercast_planner PRIVATE -fno-math-errno)
